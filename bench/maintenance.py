#!/usr/bin/env python3
"""The longest gap in output and in acknowledgements while machines are drained, restored and added under load."""
import argparse
import time

from harness import Cluster, Graph, Observation, longest_gap


def steps(cluster, graph):
    status = cluster.status()
    first = status["coordinator"]
    # The first `mix` node is the one that --pages makes large, so one of the two drains moves it.
    mixers = [node["machine"] for node, spec in zip(status["nodes"], graph.nodes) if spec["stage"] == "mix"]
    other = next(name for name in mixers + cluster.machines if name != first)
    return {
        "nothing": lambda: None,
        "drain a machine": lambda: cluster.call("drain", other),
        "switch it off": lambda: cluster.kill(other),
        "start it, and undo": lambda: (cluster.start(other), cluster.call("drain", other, "--undo"), time.sleep(3)),
        "drain the coordinator": lambda: cluster.call("drain", first),
        "switch that off": lambda: cluster.kill(first),
        "add one, and rebalance": lambda: (cluster.add("new"), cluster.call("rebalance")),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shape", default="observatory --feeds 4 --live", help="arguments for tools/graphs.py")
    parser.add_argument("--rate", type=int, default=5000)
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--pages", type=int, default=1, help="the state of one node, in pages of 4 KB")
    options = parser.parse_args()
    text = Graph.generate(options.shape).path.read_text()
    graph = Graph(text.replace('stage = "mix"\nparams = { ', f'stage = "mix"\nparams = {{ pages = {options.pages}, ', 1))
    with Cluster(options.machines) as cluster:
        run = Observation(cluster, graph, options.seconds * options.rate, rate=options.rate, antennas=True)
        run.reader.wait_for(2 * options.rate)
        spans = {}
        for name, step in steps(cluster, graph).items():
            start = time.monotonic()
            step()
            spans[name] = (start, time.monotonic())
            time.sleep(1.5)
        if run.reader.seen() == run.rounds:
            raise RuntimeError("the run ended before the last step; raise --seconds")
        run.finish()
    for name, (start, end) in spans.items():
        output_s = max(longest_gap(reader.arrivals, start, end + 1.5) for reader in run.readers)
        ack_s = max((longest_gap(antenna.acked, start, end + 1.5) for antenna in run.antennas), default=0)
        print(f"{name:24} took {end - start:5.2f} s; longest gap {output_s:.2f} s in output, {ack_s:.2f} s in acknowledgements")
    print(f"{run.status['rewinds']} rewinds, all bytes right")


if __name__ == "__main__":
    main()
