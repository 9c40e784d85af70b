#!/usr/bin/env python3
"""A long live observation with old rounds trimmed, a guest, and an audit and a fault each minute. Nothing may grow."""
import argparse
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time

from harness import SEED, Cluster, Graph, Observation, Reader
from harness.usage import Usage


def kill_node(cluster, _, rng):
    os.kill(rng.choice([node["pid"] for node in cluster.status()["nodes"] if node["pid"]]), signal.SIGKILL)


def freeze_machine(cluster, name, _):
    cluster.signal(name, signal.SIGSTOP)
    time.sleep(3)
    cluster.signal(name, signal.SIGCONT)


def restart_machine(cluster, name, _, wipe=False):
    cluster.kill(name)
    if wipe:
        shutil.rmtree(cluster.root / name)
    time.sleep(1)
    cluster.start(name)


def wipe_machine(cluster, name, rng):
    restart_machine(cluster, name, rng, wipe=True)


def restart_etcd(cluster, *_):
    cluster.kill("etcd")
    time.sleep(5)
    cluster.start("etcd")


FAULTS = {fault.__name__: fault for fault in (kill_node, freeze_machine, restart_machine, wipe_machine, restart_etcd)}


def longest_gap_since(reader, arrivals_before):
    """Its length and its start. One that is still going on counts too."""
    times = [at for at, _ in reader.arrivals[max(0, arrivals_before - 1):]]
    times += [time.monotonic()] * (reader.seen() < reader.rounds)
    return max((after - before, before) for before, after in itertools.pairwise(times))


def start_audit(cluster, run, first, end):
    return cluster.spawn("audit", "--run", run, "--from", first, "--to", end, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def is_identical(audit):
    """A fault may leave an audit unable to tell, but may never make it find a difference."""
    said = audit.communicate()[0]
    if "different" in said:
        raise RuntimeError(f"an audit found WRONG BYTES (SEED={SEED}): {said}")
    if audit.returncode != 0:
        print(f"    the audit said: {said.strip()}", flush=True)
    return audit.returncode == 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--graph", default="chain --hops 8 --live", help="arguments for tools/graphs.py")
    parser.add_argument("--guest", default="chain --hops 3 --live", help="the same, for a graph with some of those feeds")
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--period", type=int, default=60, metavar="SECONDS", help="between faults")
    parser.add_argument("--retain", type=int, default=60, metavar="SECONDS")
    parser.add_argument("--fault", action="append", choices=FAULTS, help="only these, in this order")
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--rate", type=int, default=2_000)
    options = parser.parse_args()
    seconds, rate = round(options.minutes * 60), options.rate
    graph, guest, rounds, rng = Graph.generate(options.graph), Graph.generate(options.guest), seconds * rate, random.Random(SEED)
    faults = itertools.cycle(FAULTS[name] for name in options.fault or FAULTS)
    with Cluster(options.machines) as cluster:
        retain = "--retain", options.retain * rate
        run = Observation(cluster, graph, rounds, "--name", "host", *retain, rate=rate, antennas=True)
        for reader in run.readers:  # They mean the run that was submitted last.
            reader.wait_for(rate)
        cluster.call("submit", guest.path, "--name", "guest", "--feeds-of", "host", "--rounds", rounds, *retain)
        run.readers += [Reader(cluster, guest, output, rounds, "--run", "guest") for output in guest.outputs]
        for reader in run.readers:  # The right bytes take minutes to compute, so that starts now.
            threading.Thread(target=reader.graph.right_digest, args=(reader.output, rounds), daemon=True).start()
        # A restart would hide a leak, so two agents have no faults: the first coordinator, and one other.
        coordinator = cluster.status()["coordinator"]
        machines = sorted(cluster.machines, key=lambda name: name != coordinator)
        usage, audits_repeated = Usage(cluster, machines[:2]), 0
        for turn, fault in zip(range(seconds // options.period), faults):
            time.sleep(max(0, run.started + options.period * (turn + 0.5) - time.monotonic()))
            print(f"at {time.monotonic() - run.started:4.0f} s: {usage.sample()}", flush=True)
            audit = start_audit(cluster, "host", max(0, run.reader.seen() - 5 * rate), run.reader.seen())
            time.sleep(rng.random())
            began, seen = time.monotonic(), len(run.reader.arrivals)
            fault(cluster, rng.choice(machines[2:]), rng)
            time.sleep(max(0, began + min(25, options.period - 2) - time.monotonic()))
            lag_s = min(seconds, time.monotonic() - run.started) - min(reader.seen() for reader in run.readers) / rate
            gap_s, gap_began = longest_gap_since(run.reader, seen)
            print(f"    {fault.__name__:15} gap {gap_s:.2f} s, {gap_began - began:4.1f} s later; then {lag_s:.1f} s behind", flush=True)
            if not is_identical(audit):
                audits_repeated += 1
                if not is_identical(start_audit(cluster, "host", run.reader.seen() - 5 * rate, run.reader.seen())):
                    raise RuntimeError(f"an audit could not tell, with no fault (SEED={SEED})")
        run.finish()
        rewinds = json.loads(cluster.call("status", "--json", "--run", "host"))["rewinds"]
    print(f"{rounds} rounds, {rewinds} rewinds, {audits_repeated} audits had to be repeated, all bytes right (SEED={SEED})")
    if grown := usage.report():
        raise SystemExit(f"NOT FLAT: {', '.join(grown)}")


if __name__ == "__main__":
    main()
