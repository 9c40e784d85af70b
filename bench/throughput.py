#!/usr/bin/env python3
"""Saved rounds per second at the reading client, with every byte checked.

    bench/throughput.py                        the observatory, the chain and 8 logged feeds, under all three pacings
    bench/throughput.py hub zipf --pacing elastic --rate 20000
"""
import argparse
import os
import time

from harness import Cluster, Clients, Graph, Observation

# Arguments for tools/graphs.py, machines, and rounds without and with a barrier.
CASES = {
    "observatory": ("observatory", 8, 150_000, 3000),
    "chain": ("chain", 3, 500_000, 30_000),
    "live8": ("observatory --feeds 8 --live", 8, 80_000, 15_000),
    "live512": ("observatory --live", 8, 3000, 1000),
    "feeds2048": ("observatory --feeds 2048", 8, 40_000, 1000),
    "all-to-all": ("all-to-all", 8, 200_000, 10_000),
    "hub": ("hub", 8, 150_000, 10_000),
    "zipf": ("zipf", 8, 150_000, 10_000),
}


def measure(case, pacing, options):
    shape, machines, rounds, barrier_rounds = CASES.get(case, (case, 8, 100_000, 3000))
    machines = options.machines or machines
    rounds = options.rounds or (barrier_rounds if pacing == "barrier" else rounds)
    os.environ["TIDELOCK_NO_ENCRYPT"] = str(int(options.no_encrypt))
    graph = Graph.generate(f"{shape} --bound {options.bound}")
    with Clients(options.etcd, options.key) if options.etcd else Cluster(machines, ["--no-encrypt"] * options.no_encrypt) as cluster:
        run = Observation(cluster, graph, rounds, "--pacing", pacing, *(("--retain", options.retain) if options.retain else ()),
                          machines=machines, rate=options.rate)
        usage = ""
        if not options.etcd:
            run.reader.wait_for(rounds // 5)
            first, cpu_s = run.reader.seen(), cluster.cpu_seconds()
            run.reader.wait_for(rounds * 9 // 10)
            node_rounds = max(1, run.reader.seen() - first) * len(graph.nodes)
            usage = f", {(cluster.cpu_seconds() - cpu_s) / node_rounds * 1e6:.2f} us of CPU a node and round"
            usage += f", {cluster.memory_bytes() / 1e9:.1f} GB" if options.memory else ""
        run.finish()
    print(f"{case}, {len(graph.nodes)} nodes on {machines} machines, {pacing}: started in {run.start_up_s:.1f} s{usage}, "
          f"{run.status['rewinds']} rewinds, all bytes right, {run.reader.rate():.0f} rounds/s", flush=True)
    if options.gaps:
        print_gaps(run.reader, options.gaps)


def print_gaps(reader, least_s):
    to_unix = time.time() - time.monotonic()
    for (before, rounds), (after, _) in zip(reader.arrivals, reader.arrivals[1:]):
        if after - before >= least_s:
            print(f"  gap of {after - before:.2f} s at round {rounds}, unix time {before + to_unix:.1f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES) + ", or arguments for tools/graphs.py")
    parser.add_argument("--pacing", action="append")
    parser.add_argument("--rate", default="max")
    parser.add_argument("--bound", type=int, default=64)
    parser.add_argument("--machines", type=int)
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--retain", type=int)
    parser.add_argument("--gaps", type=float, metavar="SECONDS", help="list the gaps in the output that are this long")
    parser.add_argument("--memory", action="store_true", help="also measure memory, which slows the run a little")
    parser.add_argument("--no-encrypt", action="store_true")
    parser.add_argument("--etcd", help="use this cluster of agents, instead of starting one here")
    parser.add_argument("--key")
    options = parser.parse_args()
    for case in options.cases or ("observatory", "chain", "live8"):
        for pacing in options.pacing or ("elastic", "greedy", "barrier"):
            measure(case, pacing, options)


if __name__ == "__main__":
    main()
