#!/usr/bin/env python3
"""What three nodes with 200 MB of state each cost: stalls of a node and of the agents, memory, disk, and recovery."""
import argparse
import contextlib
import itertools
import mmap
import multiprocessing
import os
import random
import signal
import socket
import time
from pathlib import Path

from harness import SEED, Cluster, Graph, Observation, longest_gap

ROUND_IN_CONTROL_BLOCK = slice(64, 72)  # See src/node/control_block.hpp.

LARGE = "abc"


def chain(options):
    """The small nodes at its ends are on m0, which is never struck. The large ones take the other machines in turn."""
    nodes = [("dish", "noise", f"seed = {SEED}", 0)]
    nodes += [(name, "mix", f"seed = {SEED + i}, pages = {options.pages}, work = {options.work}", (i + 1) % options.machines)
              for i, name in enumerate(LARGE)]
    nodes += [("last", "mix", "seed = 3", 0)]
    text = "".join(f'[[node]]\nname = "{name}"\nstage = "{stage}"\nparams = {{ {params} }}\nmachine = "m{machine}"\n'
                   for name, stage, params, machine in nodes)
    text += "".join(f'[[link]]\nfrom = "{a[0]}"\nto = "{b[0]}"\n' for a, b in itertools.pairwise(nodes))
    return Graph(text + '[[output]]\nname = "out"\nfrom = "last"\n')


def watch_rounds(pid, wanted):
    """The changes of the round in a node's control block, as a timeline, for as long as `wanted` holds."""
    control = next(fd for fd in Path(f"/proc/{pid}/fd").iterdir() if "control" in os.readlink(fd))
    with open(control, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as memory:
        last = None
        while wanted():
            if (round_ := int.from_bytes(memory[ROUND_IN_CONTROL_BLOCK], "little")) != last:
                yield time.monotonic(), (last := round_)
            time.sleep(0.0005)


def longest_node_stall(pid, seconds):
    end = time.monotonic() + seconds
    return longest_gap(list(watch_rounds(pid, lambda: time.monotonic() < end)))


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
    print(f"longest stall: node {node.get() * 1e3:.0f} ms, agents {[round(s * 1e3) for s in agents.get()]} ms, "
          f"saved output {longest_gap(run.reader.arrivals, start) * 1e3:.0f} ms; {status['rewinds']} rewinds")
    print(f"most on one machine: {memory / 1e6:.0f} MB in its agent, {disk / 1e6:.0f} MB of checkpoint files; "
          f"the checkpoint is {(status['nodes'][1]['round'] - status['checkpoint']) / options.rate:.1f} s old")


def phases(events: list[dict], since_ms: float) -> str:
    """By the coordinator's events: when nodes were sent back, and when they were last back where they had been."""
    def times(words: str) -> list[int]:
        return [round(event["unix_ms"] - since_ms) for event in events if event["unix_ms"] >= since_ms and words in event["text"]]

    return f"rewinds at {times('rewinds to')} ms, back at {times('back where it was')} ms"


def measure_recovery(cluster, run, options, what, fault):
    time.sleep(random.uniform(0.1, 1.1))
    start, start_ms = time.monotonic(), time.time() * 1e3
    fault()
    time.sleep(options.apart_s)
    run.reader.wait_for(run.reader.seen() + 1)
    gap = longest_gap(run.reader.arrivals, start)
    print(f"{what:17} output paused for {gap * 1e3:4.0f} ms: {phases(cluster.status()['events'], start_ms)}", flush=True)
    return gap


def measure_recoveries(cluster, run, options):
    def kill_node():
        os.kill(cluster.status()["nodes"][random.randint(1, len(LARGE))]["pid"], signal.SIGKILL)

    def kill_two_nodes() -> None:
        for node in random.sample(cluster.status()["nodes"][1:-1], 2):
            os.kill(node["pid"], signal.SIGKILL)
            time.sleep(0.15)

    def replace(name):
        if name in cluster.groups:
            cluster.kill(name)
        cluster.start(name)

    gaps = []
    for _ in range(options.repeats):
        one, other = random.sample(cluster.machines[1:], 2)
        for what, fault in [("node killed", kill_node), ("two, 150 ms apart", kill_two_nodes),
                            ("machine killed", lambda: cluster.kill(one)), ("it returns", lambda: replace(one)),
                            ("machine frozen", lambda: cluster.signal(other, signal.SIGSTOP)), ("it restarts", lambda: replace(other))]:
            gaps.append(measure_recovery(cluster, run, options, what, fault))
    return max(gaps)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pages", type=int, default=50_000)
    parser.add_argument("--work", type=int, default=0, help="of each large node, which slows a replay")
    parser.add_argument("--machines", type=int, default=4, choices=range(3, 10))
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=6, help="of the calm part")
    parser.add_argument("--apart-s", type=float, default=5, help="between faults")
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    random.seed(SEED)
    seconds = 4 + options.seconds + options.repeats * 6 * (options.apart_s + 1.1)
    with multiprocessing.Pool(options.machines + 1) as pool, Cluster(options.machines) as cluster:
        run = Observation(cluster, chain(options), int(seconds * options.rate), rate=options.rate)
        run.reader.wait_for(2 * options.rate)
        measure_calm(cluster, run, pool, options)
        worst = measure_recoveries(cluster, run, options)
        print(f"every byte is right, after {run.finish().status['rewinds']} rewinds; the longest pause was {worst * 1e3:.0f} ms")


if __name__ == "__main__":
    main()
