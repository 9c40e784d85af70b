#!/usr/bin/env python3
"""A long live observation with old rounds trimmed and a fault each minute. Memory, descriptors and disk must stay flat."""
import argparse
import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import threading
import time

from harness import SEED, Cluster, Graph, Observation


def kill_node(cluster, rng):
    os.kill(rng.choice([node["pid"] for node in cluster.status()["nodes"] if node["pid"]]), signal.SIGKILL)


def freeze_machine(cluster, rng):
    name = rng.choice(cluster.machines)
    cluster.signal(name, signal.SIGSTOP)
    time.sleep(3)
    cluster.signal(name, signal.SIGCONT)


def restart_machine(cluster, rng, wipe=False):
    name = rng.choice(cluster.machines)
    cluster.kill(name)
    if wipe:
        shutil.rmtree(cluster.root / name)
    time.sleep(1)
    cluster.start(name)


def wipe_machine(cluster, rng):
    restart_machine(cluster, rng, wipe=True)


def restart_etcd(cluster, _):
    cluster.kill("etcd")
    time.sleep(5)
    cluster.start("etcd")


FAULTS = {fault.__name__: fault for fault in (kill_node, freeze_machine, restart_machine, wipe_machine, restart_etcd)}


def longest_gap_since(reader, arrivals_before):
    """Its length and its start. One that is still going on counts too."""
    times = [at for at, _ in reader.arrivals[max(0, arrivals_before - 1):]]
    times += [time.monotonic()] * (reader.seen() < reader.rounds)
    return max((after - before, before) for before, after in itertools.pairwise(times))


def usage(cluster):
    descriptors = 0
    for pid, _ in cluster.processes():
        with contextlib.suppress(OSError):
            descriptors += len(os.listdir(f"/proc/{pid}/fd"))
    disk = subprocess.run(["du", "-sb", cluster.root], capture_output=True, text=True).stdout.split()[0]
    return f"{cluster.memory_bytes() / 1e6:5.0f} MB of memory, {descriptors} descriptors, {int(disk) / 1e9:.2f} GB of disk"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--graph", default="chain --hops 8 --live", help="arguments for tools/graphs.py")
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--period", type=int, default=60, metavar="SECONDS", help="between faults")
    parser.add_argument("--fault", action="append", choices=FAULTS, help="only these, in this order")
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--rate", type=int, default=20_000)
    options = parser.parse_args()
    seconds = round(options.minutes * 60)
    graph, rounds, rng = Graph.generate(options.graph), seconds * options.rate, random.Random(SEED)
    faults = itertools.cycle(FAULTS[name] for name in options.fault or FAULTS)
    with Cluster(options.machines) as cluster:
        run = Observation(cluster, graph, rounds, "--retain", 15 * options.rate, rate=options.rate, antennas=True)
        for output in graph.outputs:  # The right bytes take minutes to compute, so that starts now.
            threading.Thread(target=graph.right_digest, args=(output, rounds), daemon=True).start()
        for turn, fault in zip(range(seconds // options.period), faults):
            time.sleep(max(0, run.started + options.period * (turn + 0.5) - time.monotonic()))
            began, seen = time.monotonic(), len(run.reader.arrivals)
            fault(cluster, rng)
            time.sleep(max(0, began + min(25, options.period - 2) - time.monotonic()))
            lag_s = min(seconds, time.monotonic() - run.started) - run.reader.seen() / options.rate
            gap_s, gap_began = longest_gap_since(run.reader, seen)
            print(f"at {began - run.started:4.0f} s: {fault.__name__:15} gap {gap_s:.2f} s, {gap_began - began:4.1f} s later; "
                  f"then {lag_s:.1f} s behind, {usage(cluster)}", flush=True)
        run.finish()
    print(f"{rounds} rounds, {run.status['rewinds']} rewinds, all bytes right (SEED={SEED})")


if __name__ == "__main__":
    main()
