#!/usr/bin/env python3
"""What checkpoints of a 200 MB state cost: stalls of the node and of the agents, memory, disk, and recovery."""
import argparse
import contextlib
import mmap
import multiprocessing
import os
import signal
import socket
import time
from pathlib import Path

from harness import Cluster, Graph, Observation, longest_gap

ROUND_IN_CONTROL_BLOCK = slice(64, 72)  # See src/node/control_block.hpp.

GRAPH = """
name = "large"
node = [{{ name = "dish", stage = "noise", params = {{ seed = 1 }}, machine = "m0" }},
        {{ name = "large", stage = "mix", params = {{ seed = 2, pages = {pages} }}, machine = "m1" }},
        {{ name = "last", stage = "mix", params = {{ seed = 3 }}, machine = "m2" }}]
link = [{{ from = "dish", to = "large" }}, {{ from = "large", to = "last" }}]
output = [{{ name = "out", from = "last" }}]
"""


def longest_node_stall(pid, seconds):
    """Watches the round in the node's control block."""
    control = next(fd for fd in Path(f"/proc/{pid}/fd").iterdir() if "control" in os.readlink(fd))
    with open(control, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as memory:
        longest, last, since, end = 0, None, 0, time.monotonic() + seconds
        while (now := time.monotonic()) < end:
            if (round_ := memory[ROUND_IN_CONTROL_BLOCK]) != last:
                last, since = round_, time.monotonic()
            longest = max(longest, now - since)
            time.sleep(0.0002)
    return longest


def longest_agent_stall(address, seconds):
    """An agent's loop greets each connection, so the wait for that is how long the loop was busy."""
    longest, end = 0, time.monotonic() + seconds
    while (start := time.monotonic()) < end:
        with socket.create_connection(tuple(address.split(":"))) as probe:
            probe.recv(1)
        longest = max(longest, time.monotonic() - start)
        time.sleep(0.004)
    return longest


def size_of(files):
    total = 0
    for file in files:
        with contextlib.suppress(OSError):
            total += file.stat().st_size
    return total


def most_used(cluster, seconds):
    """Pieces are counted by their files, since an agent need not touch their pages."""
    memory, disk, end = 0, 0, time.monotonic() + seconds
    while time.monotonic() < end:
        for name in cluster.machines:
            process = Path(f"/proc/{cluster.groups[name].pid}")
            own = 1024 * int((process / "status").read_text().split("RssAnon:")[1].split()[0])
            memory = max(memory, own + size_of((process / "fd").iterdir()))
            disk = max(disk, size_of((cluster.root / name).glob("runs/*/checkpoints/*")))
        time.sleep(0.1)
    return memory, disk


def large_node(cluster):
    return cluster.status()["nodes"][1]


def measure_calm(cluster, run, pool, options):
    machines = sorted(cluster.status()["machines"], key=lambda each: each["name"])
    start = time.monotonic()
    node = pool.apply_async(longest_node_stall, (large_node(cluster)["pid"], options.seconds))
    agents = pool.starmap_async(longest_agent_stall, [(each["address"], options.seconds) for each in machines])
    memory, disk = most_used(cluster, options.seconds)
    status = cluster.status()
    pool.close()
    pool.join()
    print(f"longest stall: node {node.get() * 1e3:.0f} ms, agents m0 to m2 {[round(s * 1e3) for s in agents.get()]} ms, "
          f"saved output {longest_gap(run.reader.arrivals, start) * 1e3:.0f} ms; {status['rewinds']} rewinds")
    print(f"most on one machine: {memory / 1e6:.0f} MB in its agent, {disk / 1e6:.0f} MB of checkpoint files; "
          f"the checkpoint is {(status['nodes'][1]['round'] - status['checkpoint']) / options.rate:.1f} s old")


def measure_recoveries(cluster, run, options):
    faults = {"node": lambda: os.kill(large_node(cluster)["pid"], signal.SIGKILL), "machine": lambda: cluster.kill("m1")}
    for what, fault in faults.items():
        start = time.monotonic()
        fault()
        run.reader.wait_for(run.reader.seen() + 4 * options.rate)
        print(f"its {what} killed: output paused for {longest_gap(run.reader.arrivals, start) * 1e3:.0f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pages", type=int, default=50_000)
    parser.add_argument("--rate", type=int, default=5_000)
    parser.add_argument("--seconds", type=int, default=12, help="of the calm part")
    options = parser.parse_args()
    with multiprocessing.Pool(4) as pool, Cluster(3) as cluster:
        run = Observation(cluster, Graph(GRAPH.format(pages=options.pages)), (options.seconds + 11) * options.rate, rate=options.rate)
        run.reader.wait_for(options.rate)
        measure_calm(cluster, run, pool, options)
        measure_recoveries(cluster, run, options)
        print(f"every byte is right, after {run.finish().status['rewinds']} rewinds")


if __name__ == "__main__":
    main()
