#!/usr/bin/env python3
"""What background work costs a live run: reading an old run, repairing it, and deleting it.

For each spell it gives how long the live feed waited for acknowledgements, how late the live output was, and how fast
the background work went. All the machines share this host's disk.
"""
import argparse
import bisect
import subprocess
import time
from pathlib import Path

from harness import SEED, Cluster, Graph, Observation
from harness.timeline import percentile

OLD = f"""
node = [{{ name = "noise", stage = "noise", params = {{ seed = {SEED} }}, machine = "m3" }}]
output = [{{ name = "old", from = "noise" }}]
"""
LIVE = f"""
node = [{{ name = "dish", stage = "input", machine = "m0" }},
        {{ name = "mix", stage = "mix", params = {{ seed = {SEED} }}, machine = "m1" }}]
link = [{{ from = "dish", to = "mix" }}]
output = [{{ name = "out", from = "mix" }}]
"""


def waits_ms(sent, arrived, start, end):
    """The median and the 99th percentile, for the rounds that were sent in that time."""
    waits = [arrived[min(len(arrived) - 1, bisect.bisect_left(arrived, count, key=lambda each: each[1]))][0] - at
             for at, count in sent if start <= at < end]
    return f"{percentile(waits, 0.5) * 1e3:4.0f}, {percentile(waits, 0.99) * 1e3:4.0f} ms"


def read_old(cluster, options):
    readers = [cluster.spawn("read", "old", "--run", "old", "--from", i * options.old_rounds // 8, stdout=subprocess.DEVNULL)
               for i in range(4)]
    start = time.monotonic()
    while time.monotonic() < start + options.seconds and all(reader.poll() is None for reader in readers):
        written = sum(int(Path(f"/proc/{reader.pid}/io").read_text().split("wchar:")[1].split()[0]) for reader in readers)
        time.sleep(0.05)
    for reader in readers:
        reader.kill()
    return written


def bytes_held(cluster, run_id, machines):
    sizes = subprocess.run(["du", "-sb", *(cluster.root / name / "runs" / run_id for name in machines)], capture_output=True, text=True)
    return sum(int(line.split()[0]) for line in sizes.stdout.splitlines())


def change_in(measure, action, seconds):
    """Ends early if the work does."""
    first = last = measure()
    action()
    for _ in range(int(seconds / 0.5)):
        time.sleep(0.5)
        before, last = last, measure()
        if last == before != first:
            break
    return abs(last - first)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--old-rounds", type=int, default=800_000)
    parser.add_argument("--seconds", type=int, default=4, help="the length of a spell")
    options = parser.parse_args()
    with Cluster(5) as cluster:
        Observation(cluster, Graph(OLD), options.old_rounds, "--name", "old").finish()
        run_id = next((cluster.root / "m3/runs").iterdir()).name
        others = [name for name in cluster.machines if name != "m3"]
        live = Observation(cluster, Graph(LIVE), (4 * options.seconds + 5) * options.rate, "--name", "live", rate=options.rate, antennas=True)
        live.reader.wait_for(2 * options.rate)
        work = {"nothing": lambda: time.sleep(options.seconds) or 0,
                "four readers": lambda: read_old(cluster, options),
                "a repair": lambda: change_in(lambda: bytes_held(cluster, run_id, others), lambda: cluster.spawn("drain", "m3", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL), options.seconds),
                "a deletion": lambda: change_in(lambda: bytes_held(cluster, run_id, cluster.machines), lambda: cluster.call("delete", "--run", "old"), options.seconds)}
        spells = []
        for name, act in work.items():
            start = time.monotonic()
            spells.append((name, start, act(), time.monotonic()))
        live.finish()
        antenna = live.antennas[0]
        for name, start, done, end in spells:
            print(f"{name:12} acknowledged in {waits_ms(antenna.sent, antenna.acked, start, end)}; "
                  f"read in {waits_ms(antenna.sent, live.reader.arrivals, start, end)}; background {done / (end - start) / 1e6:4.0f} MB/s")


if __name__ == "__main__":
    main()
