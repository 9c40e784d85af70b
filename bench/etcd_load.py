#!/usr/bin/env python3
"""What a healthy cluster asks of etcd, by etcd's own metrics, at two sizes and two rates."""
import argparse
import re
import time
import urllib.request

from harness import Cluster, Graph, Observation


def writes_and_reads(cluster):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{cluster.etcd}/metrics") as reply:
        metrics = reply.read().decode()
    return [float(re.search(rf"^etcd_mvcc_{verb}_total (\S+)", metrics, re.M)[1]) for verb in ("put", "range")]


def measure(graph, machines, rate, seconds):
    with Cluster(machines) as cluster:
        run = Observation(cluster, graph, (seconds + 3) * rate, "--retain", rate, rate=rate)
        run.reader.wait_for(rate)
        before = writes_and_reads(cluster)
        time.sleep(seconds)
        writes, reads = ((last - first) / seconds for first, last in zip(before, writes_and_reads(cluster)))
        run.finish()
    print(f"{machines} machines at {rate} rounds/s: {writes:.1f} writes and {reads:.1f} reads a second, "
          f"{run.status['rewinds']} rewinds, all bytes right", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=10, help="of each count")
    options = parser.parse_args()
    graph = Graph.generate("observatory --feeds 2 --live")
    for machines, rate in ((8, 500), (8, 20_000), (64, 500)):
        measure(graph, machines, rate, options.seconds)


if __name__ == "__main__":
    main()
