"""Graph files: reading one, and drawing one at random."""
import itertools
import tomllib
from dataclasses import dataclass


class Graph:
    def __init__(self, text):
        table = tomllib.loads(text)
        defaults = {"delay": 32, "bound": 64, "frame": 4096} | table.get("defaults", {})
        self.text = text
        self.run = "*"  # The id of its run, which names a folder on each disk, once that is known.
        self.rate = table["rate"]
        self.nodes = table["node"]
        self.links = [defaults | link for link in table.get("link", [])]
        self.outputs = {output["name"]: defaults | output for output in table["output"]}
        self.feeds = [node["name"] for node in self.nodes if node["stage"] == "input"]
        port_bytes = {port["from"]: port["frame"] for port in [*self.links, *self.outputs.values()]}
        # For feeds and outputs alike, so their names must differ.
        self.frame_bytes = {feed: port_bytes.get(feed, defaults["frame"]) for feed in self.feeds}
        self.frame_bytes |= {name: output["frame"] for name, output in self.outputs.items()}

    def up_to(self, rounds):
        """Fewer, if frames are so large that these would come to over 128 MiB."""
        return min(rounds, max(3, (128 << 20) // max(self.frame_bytes.values())))


@dataclass
class Shape:
    rate: int = 2000
    feeds: int = 3
    mixers: int = 6
    delay: int = 32  # Links get from half of this to all of it, and as much room again.
    odd: bool = True  # Also odd frame sizes, a link with the least possible slack, and a large state.
    pages: int = 300


def link_table(writer, reader, size, delay, room):
    return f'[[link]]\nfrom = "{writer}"\nto = "{reader}"\ndelay = {delay}\nbound = {delay + room}\nframe = {size}'


def node(name, stage, **params):
    listed = ", ".join(f"{key} = {value}" for key, value in params.items())
    return f'[[node]]\nname = "{name}"\nstage = "{stage}"' + (f"\nparams = {{ {listed} }}" if params else "")


def output_table(name, writer, size=4096):
    return f'[[output]]\nname = "{name}"\nfrom = "{writer}"\nframe = {size}'


def graph_of(rate, *tables):
    return Graph("\n\n".join([f'name = "checked"\nrate = {rate}', *tables]) + "\n")


def draw(rng, shape):
    """Feeds and a noise source go into a ring of mixers with chords, a self-link and a parallel link.

    Every node reaches every output, and outputs have whole pages, so a wrong frame anywhere shows for good.
    """
    def frame():
        return rng.choice([64, 1000, 4096, 4096, 4100, 9000]) if shape.odd else 4096

    def link(writer, reader, size, delay=None, room=None):
        delay = delay or rng.randint(max(1, shape.delay // 2), shape.delay)
        room = room or rng.randint(max(1, shape.delay // 2), shape.delay)
        return link_table(writer, reader, size, delay, room)

    mixers = [f"mix{i}" for i in range(shape.mixers)]
    nodes = [node("sky", "noise", seed=rng.getrandbits(32))]
    links = [link("sky", rng.choice(mixers), frame())]
    for feed in (f"feed{i}" for i in range(shape.feeds)):
        size = frame()
        nodes.append(node(feed, "input"))
        links += [link(feed, rng.choice(mixers), size) for _ in range(rng.randint(1, 2))]
    large = rng.choice(mixers) if shape.odd else None
    for writer, reader in zip(mixers, mixers[1:] + mixers[:1]):
        pages = shape.pages if writer == large else rng.choice([1, 1, 3])
        nodes.append(node(writer, "mix", seed=rng.getrandbits(32), pages=pages, work=rng.choice([0, 0, 2])))
        links.append(link(writer, reader, 4096))
    links += [link(rng.choice(mixers), rng.choice(mixers), frame()) for _ in range(shape.mixers // 3)]
    links.append(link(mixers[0], mixers[1], frame()))
    links.append(link(*[rng.choice(mixers)] * 2, frame(), *((1, 1) if shape.odd else ())))
    if shape.odd:
        links.append(link(*rng.sample(mixers, 2), 4, delay=1))
        links.append(link(*rng.sample(mixers, 2), 4, room=1))
    rng.shuffle(nodes)
    rng.shuffle(links)
    outputs = [output_table(f"out{i}", writer, max(4096, frame())) for i, writer in enumerate(rng.sample(mixers, 2))]
    return graph_of(shape.rate, *nodes, *links, *outputs)


def draw_trees(rng, shape, sources=40, hub=0):
    """Feeds and noise sources go through uneven trees into a loop. With `hub`, that many meet in a node, all on m0."""
    nodes, links = [], []

    def link(writer, reader):
        delay, room = (rng.choice([2, 8, shape.delay, shape.delay]) for _ in range(2))
        links.append(link_table(writer, reader, rng.choice([1000, 4096, 4096, 4100, 9000]), delay, room))

    def add(name, stage, writers=()):
        params = {} if stage == "input" else {"seed": rng.getrandbits(32)}
        nodes.append(node(name, stage, **params) + '\nmachine = "m0"' * bool(hub))
        for writer in writers:
            link(writer, name)
        return name

    loose = [add(f"feed{i}", "input") for i in range(2 * shape.feeds)]
    loose += [add(f"sky{i}", "noise") for i in range(sources)]
    rng.shuffle(loose)
    while len(loose) > max(hub, 3):
        fan_in = rng.randint(1, 4)
        loose = loose[fan_in:] + [add(f"mix{len(nodes)}", "mix", loose[:fan_in])]
    link(add("mix_last", "mix", [add("mix_root", "mix", loose)]), "mix_root")
    outputs = [output_table(f"out{i}", writer) for i, writer in enumerate(["mix_root", "mix_last"])]
    return graph_of(shape.rate, *nodes, *links, *outputs)


def chain(rng, names, delays, size=4096):
    """Mixers called names[1:], each fed by the name before it."""
    return [table for writer, reader in itertools.pairwise(names)
            for table in (node(reader, "mix", seed=rng.getrandbits(32), pages=rng.choice([1, 3])),
                          link_table(writer, reader, size, rng.choice(delays), rng.choice(delays)))]


def draw_deep(rng, shape):
    """A chain of 30 with very uneven delays, a short cut past most of it, a way back, and a feed that joins late."""
    hops = [f"mix{i}" for i in range(30)]
    return graph_of(shape.rate, node("feed0", "input"), node("feed1", "input"),
                    *chain(rng, ["feed0", *hops], [2, 8, 32, 64, 256]),
                    link_table("feed1", rng.choice(hops[20:]), 1000, 16, 16),
                    link_table(rng.choice(hops[:5]), rng.choice(hops[25:]), 64, rng.choice([4, 2000]), 32),
                    link_table(rng.choice(hops[15:20]), rng.choice(hops[5:10]), 4100, rng.choice([1, 300]), 8),
                    output_table("out0", hops[-1]), output_table("out1", rng.choice(hops[:10])))


def draw_islands(rng, shape):
    """Parts with no link between them: a fed chain, a feed saved as it is, a loop with no source, and a dead end."""
    delays = [4, 16, shape.delay, 100]
    return graph_of(shape.rate, *(node(f"feed{i}", "input") for i in range(3)),
                    node("sky", "noise", seed=rng.getrandbits(32)),
                    *chain(rng, ["feed0", "mix0", "mix1", "mix2"], delays), output_table("out0", "mix2"),
                    output_table("out1", "feed1", 12),
                    *chain(rng, ["mix3", "mix4", "mix5", "mix3"], delays), output_table("out2", "mix4", 4100),
                    *chain(rng, ["sky", "mix6"], delays), link_table("feed2", "mix6", 64, 8, 8))


def draw_wide(rng, shape):
    """Frames of about 64 KB, at two fifths of the rate."""
    size = rng.choice([65536, 65528, 70004])
    return graph_of(shape.rate * 2 // 5, node("feed0", "input"),
                    *chain(rng, ["feed0", "mix0", "mix1", "mix2"], [8, 32], size),
                    link_table("mix2", "mix0", 4096, 16, 16), output_table("out0", "mix2", size))


def draw_giant(rng, _):
    """Frames larger than a log's longest write or a writer's window, or the largest of all, at 64 MiB a second."""
    size = rng.choice([(9 << 20) + 4, 33 << 20, 64 << 20])
    return graph_of((64 << 20) // size, node("feed0", "input"), node("mix0", "mix", seed=rng.getrandbits(32)),
                    link_table("feed0", "mix0", size, 1, rng.randint(1, 2)), output_table("out0", "mix0", size))


def draw_unfed(rng, shape):
    """One output that depends on a feed, and one that depends on none."""
    return graph_of(shape.rate, node("feed0", "input"), node("sky", "noise", seed=rng.getrandbits(32)),
                    *chain(rng, ["feed0", "mix0"], [shape.delay]), output_table("out0", "mix0"),
                    *chain(rng, ["sky", "mix1", "mix2"], [shape.delay]), output_table("out1", "mix2"))
