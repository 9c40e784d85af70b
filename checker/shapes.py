"""Graph files: reading one, and drawing one at random."""
import tomllib
from dataclasses import dataclass


class Graph:
    def __init__(self, text):
        table = tomllib.loads(text)
        defaults = {"delay": 32, "bound": 64, "frame": 4096} | table.get("defaults", {})
        self.text = text
        self.rate = table["rate"]
        self.nodes = table["node"]
        self.links = [defaults | link for link in table.get("link", [])]
        self.outputs = {output["name"]: defaults | output for output in table["output"]}
        self.feeds = [node["name"] for node in self.nodes if node["stage"] == "input"]
        port_bytes = {port["from"]: port["frame"] for port in [*self.links, *self.outputs.values()]}
        # For feeds and outputs alike, so their names must differ.
        self.frame_bytes = {feed: port_bytes.get(feed, defaults["frame"]) for feed in self.feeds}
        self.frame_bytes |= {name: output["frame"] for name, output in self.outputs.items()}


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
    outputs = [f'[[output]]\nname = "out{i}"\nfrom = "{writer}"\nframe = {max(4096, frame())}'
               for i, writer in enumerate(rng.sample(mixers, 2))]
    return Graph("\n\n".join([f'name = "checked"\nrate = {shape.rate}', *nodes, *links, *outputs]) + "\n")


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
    outputs = [f'[[output]]\nname = "out{i}"\nfrom = "{writer}"' for i, writer in enumerate(["mix_root", "mix_last"])]
    return Graph("\n\n".join([f'name = "checked"\nrate = {shape.rate}', *nodes, *links, *outputs]) + "\n")
