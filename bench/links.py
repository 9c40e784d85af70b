#!/usr/bin/env python3
"""What links cost: the CPU time of a corner turn, in which every source sends a frame to every sink in every round.

    bench/links.py --machines 64 --rate 20000        64 x 64 links of 64 bytes, one source and one sink on each machine
    bench/links.py --machines 8 --width 128          16,384 links
    bench/links.py --machines 4 --frame 65536        as many bytes as the relays can move
"""
import argparse
import collections
import contextlib
import re
import subprocess
import time
from pathlib import Path

from harness import SEED, Cluster, Graph, Observation


def corner_turn(options):
    def node(name, stage, index):
        return (f'[[node]]\nname = "{name}"\nstage = "{stage}"\nparams.seed = {SEED + index}\n'
                f'machine = "m{index % options.machines}"\n')

    def link(writer, reader, frame):
        return f'[[link]]\nfrom = "{writer}"\nto = "{reader}"\nframe = {frame}\n'

    width = range(options.width or options.machines)
    return Graph("".join([
        f'name = "turn"\n[defaults]\ndelay = {options.bound // 2}\nbound = {options.bound}\n',
        *(node(f"source{i}", "noise", i) + node(f"sink{i}", "mix", i) for i in width), node("sink", "mix", 0),
        *(link(f"source{i}", f"sink{j}", options.frame) for i in width for j in width),
        *(link(f"sink{i}", "sink", 64) for i in width), '[[output]]\nname = "out"\nfrom = "sink"\nframe = 64\n']))


def usage(cluster):
    """Nanoseconds on a core, and times put on one, for each kind of thread."""
    ns, runs = collections.Counter(), collections.Counter()
    for pid, _ in cluster.processes():
        for task in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(OSError):
                name = (task / "comm").read_text().strip().rstrip("0123456789")
                kind = name if name in ("source", "sink", "relay", "sockets") else "agent"
                on_core, _, count = map(int, (task / "schedstat").read_text().split())
                ns[kind] += on_core
                runs[kind] += count
    return ns, runs


def packets(cluster):
    """That the agents' open connections have sent."""
    agents = {cluster.groups[name].pid for name in cluster.machines}
    sockets = subprocess.check_output(["ss", "--tcp", "--info", "--processes", "--numeric", "--oneline"], text=True)
    return sum(int(sent) for pid, sent in re.findall(r"pid=(\d+).* segs_out:(\d+)", sockets) if int(pid) in agents)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--machines", type=int, default=16)
    parser.add_argument("--width", type=int, help="how many sources and sinks, if not one of each on each machine")
    parser.add_argument("--frame", type=int, default=64)
    parser.add_argument("--bound", type=int, default=1024)
    parser.add_argument("--rate", default="max")
    parser.add_argument("--pacing", default="elastic")
    parser.add_argument("--rounds", type=int, default=100_000)
    options = parser.parse_args()
    graph = corner_turn(options)
    with Cluster(options.machines) as cluster:
        run = Observation(cluster, graph, options.rounds, "--pacing", options.pacing, rate=options.rate)
        samples = []
        for share in (0.2, 0.8):
            run.reader.wait_for(share * options.rounds)
            samples.append((run.reader.seen(), time.monotonic(), packets(cluster), *usage(cluster)))
        run.finish()
    rounds, seconds, sent, ns, runs = (after - before for before, after in zip(*samples))
    stalled = sum(node["stalled_ticks"] for node in run.status["nodes"]) / sum(node["ticks"] for node in run.status["nodes"])
    print(f"{len(graph.links)} links: {rounds / seconds:.0f} rounds/s, {run.status['rewinds']} rewinds, all bytes right, "
          f"{stalled:.0%} of ticks stalled, {ns.total() / rounds / len(graph.links):.1f} ns a link and round")
    print(f"  for each machine: {sent / rounds / options.machines:.3f} packets a round; " + "; ".join(
        f"{kind} {ns[kind] / rounds / options.machines:.0f} ns a round, {runs[kind] / seconds / options.machines:.0f} wakes/s"
        for kind in sorted(ns)))


if __name__ == "__main__":
    main()
