#!/usr/bin/env python3
"""Prints a graph file of reference stages, for benchmarks and tests."""
import argparse
import random

FRAME = 4096


class GraphFile:
    """Collects the tables of a graph file. Node number i is seeded `seed + i`."""

    def __init__(self, options):
        self.options = options
        self.tables = {"node": [], "link": [], "output": []}

    def add(self, kind, **keys):
        self.tables[kind].append({key: value for key, value in keys.items() if value is not None})

    def next_seed(self):
        return (self.options.seed + len(self.tables["node"])) % 2**32

    def feeds(self, count):
        names = [f"feed{i}" for i in range(count)]
        for name in names:
            if self.options.live:
                self.add("node", name=name, stage="input")
            else:
                self.add("node", name=name, stage="noise", params={"seed": self.next_seed()})
        return names

    def mix(self, name, writers, frame=None, **params):
        self.add("node", name=name, stage="mix", params={"seed": self.next_seed(), **params})
        for writer in writers:
            self.link(writer, name, frame)
        return name

    def link(self, writer, reader, frame=None):
        self.add("link", **{"from": writer}, to=reader, frame=frame)

    def output(self, name, writer, frame=None):
        self.add("output", name=name, **{"from": writer}, frame=frame)

    def merge(self, prefix, writers, fan_in):
        starts = range(0, len(writers), fan_in)
        return [self.mix(f"{prefix}{i}", writers[start:start + fan_in]) for i, start in enumerate(starts)]

    def row(self, prefix, writer, length):
        return [writer := self.mix(f"{prefix}{i}", [writer]) for i in range(length)]

    def text(self):
        options = self.options
        sections = [("", {"name": options.shape, "rate": options.rate}),
                    ("[defaults]\n", {"delay": options.bound // 2, "bound": options.bound, "frame": FRAME})]
        sections += [(f"[[{kind}]]\n", table) for kind, tables in self.tables.items() for table in tables]
        return "\n\n".join(header + "\n".join(assignments(table)) for header, table in sections)


def assignments(table):
    def literal(value):
        if isinstance(value, dict):
            return "{ " + ", ".join(assignments(value)) + " }"
        return f'"{value}"' if isinstance(value, str) else value

    return [f"{key} = {literal(value)}" for key, value in table.items()]


def observatory(graph, options):
    """feeds merge into sectors, which drive a science and a calibration chain (512 feeds: 900 nodes)"""
    antennas = graph.merge("antenna", graph.feeds(options.feeds or 512), 2)
    sectors = graph.merge("sector", graph.merge("cluster", graph.merge("station", antennas, 4), 4), 4)
    science = graph.row("science", graph.mix("core", sectors), 30)
    calibration = graph.row("calibration", graph.mix("monitor", sectors), 16)
    for writer, reader in zip(calibration, science[:17:2]):
        graph.link(writer, reader)
    for sector in sectors:
        graph.link(calibration[-1], sector)
    graph.output("science", science[-1])
    graph.output("calibration", calibration[-1])


def chain(graph, options):
    """one feed, then --hops nodes in a row"""
    [writer] = graph.feeds(1)
    for hop, rank in enumerate(random.Random(options.seed).sample(range(options.hops), options.hops)):
        work = {"work": round(options.work * (1 + rank / max(1, options.hops - 1)) / 2)} if options.work else {}
        writer = graph.mix(f"hop{hop}", [writer], **work)
    graph.output("out", writer)


def all_to_all(graph, options):
    """a corner turn: each of 32 feeds sends 64 bytes to each of 32 nodes"""
    feeds = graph.feeds(options.feeds or 32)
    bands = [graph.mix(f"band{i}", feeds, frame=64) for i in range(len(feeds))]
    graph.output("out", graph.mix("gather", bands, frame=64), frame=64)


def hub(graph, options):
    """100 feeds into one node"""
    graph.output("out", graph.mix("hub", graph.feeds(options.feeds or 100)))


def zipf(graph, options):
    """a random tree over 128 feeds, whose k-th busiest node and k-th widest link are 1/k of the first"""
    most_work, widest_words = 256, 16384
    draw = random.Random(options.seed)
    loose = graph.feeds(options.feeds or 128)
    while len(loose) > 1:
        fan_in = min(len(loose), draw.randint(2, 4))
        loose = loose[fan_in:] + [graph.mix(f"mix{len(graph.tables['node'])}", loose[:fan_in])]
    mixes = [node for node in graph.tables["node"] if node["stage"] == "mix"]
    for rank, node in enumerate(draw.sample(mixes, len(mixes)), start=1):
        node["params"]["work"] = most_work // rank
    links = graph.tables["link"]
    for rank, link in enumerate(draw.sample(links, len(links)), start=1):
        link["frame"] = 4 * max(1, widest_words // rank)
    graph.output("out", loose[0])


SHAPES = {shape.__name__.replace("_", "-"): shape for shape in (observatory, chain, all_to_all, hub, zipf)}


def main():
    shapes = "\n".join(f"  {name:12} {shape.__doc__}" for name, shape in SHAPES.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"shapes:\n{shapes}",
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("--feeds", type=int, help="how many feeds, if not the shape's usual number")
    parser.add_argument("--live", action="store_true", help="feeds are logged `input` nodes, not `noise`")
    parser.add_argument("--hops", type=int, default=30, help="the length of a chain")
    parser.add_argument("--work", type=int, help="of a chain's slowest hop; the others have from half of that up")
    parser.add_argument("--bound", type=int, default=64, help="of every link; the delay is half of it")
    parser.add_argument("--rate", type=int, default=20000, help="rounds per second")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if options.hops < 1 or options.bound < 2 or (options.feeds is not None and options.feeds < 1):
        parser.error("--hops and --feeds must be at least 1, and --bound at least 2")
    graph = GraphFile(options)
    SHAPES[options.shape](graph, options)
    print(graph.text())


if __name__ == "__main__":
    main()
