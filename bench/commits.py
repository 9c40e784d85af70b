#!/usr/bin/env python3
"""What it costs each machine to make its shards durable: cores, bytes written, and the wait for a quorum."""
import argparse
import collections
import contextlib
import re
import time
import urllib.request
from pathlib import Path

from harness import Cluster, Graph, Observation

WRITING_THREADS = ("disk-write", "disk-group", "disk-empty", "iou-wrk")  # The last three are an experiment's.
BUCKET = re.compile(r'ack_latency_seconds_bucket.*le="([^"]+)".* (\S+)')


def graph_of(feeds: int) -> Graph:
    text = 'name = "night"\n[defaults]\ndelay = 1024\nbound = 2048\n'
    for feed in range(feeds):
        text += (f'[[node]]\nname = "feed{feed}"\nstage = "input"\n'
                 f'[[node]]\nname = "mix{feed}"\nstage = "mix"\nparams = {{ seed = {feed} }}\n'
                 f'[[link]]\nfrom = "feed{feed}"\nto = "mix{feed}"\n'
                 f'[[link]]\nfrom = "mix{feed}"\nto = "sum"\nframe = 64\n')
    text += '[[node]]\nname = "sum"\nstage = "mix"\nparams = { seed = 1 }\n'
    return Graph(text + '[[output]]\nname = "out"\nfrom = "sum"\nframe = 64\n')


def totals(cluster: Cluster) -> dict[str | float, float]:
    """Of all agents so far. Under each bound in seconds are the frames that were acknowledged within it."""
    found: dict[str | float, float] = collections.defaultdict(float, {"seconds": time.monotonic()})
    for name in cluster.machines:
        agent = Path(f"/proc/{cluster.groups[name].pid}")
        found["bytes"] += int(re.findall(r"\nwrite_bytes: (\d+)", (agent / "io").read_text())[0])
        for thread in agent.glob("task/*"):
            with contextlib.suppress(OSError):
                cpu_s = int((thread / "schedstat").read_text().split()[0]) / 1e9
                found["writing" if (thread / "comm").read_text().startswith(WRITING_THREADS) else "rest"] += cpu_s
        page = re.findall(r"http://\S+", (cluster.root / f"{name}.log").read_text())[0]
        with urllib.request.urlopen(page + "/metrics") as metrics:
            for bound, frames in BUCKET.findall(metrics.read().decode()):
                found[float(bound)] += float(frames)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=10)
    parser.add_argument("--feeds", type=int, default=10)
    parser.add_argument("--rate", type=int, default=20_000)
    options = parser.parse_args()
    with Cluster(options.machines) as cluster:
        run = Observation(cluster, graph_of(options.feeds), 8 * options.rate, rate=options.rate)
        run.reader.wait_for(2 * options.rate)
        before = totals(cluster)
        run.reader.wait_for(7 * options.rate)
        used = {key: total - before[key] for key, total in totals(cluster).items()}
        run.finish()
    each = options.machines * used["seconds"]
    within = ", ".join(f"{used[ms / 1e3] / used[float('inf')]:.1%} in {ms} ms" for ms in (5, 10, 20, 50))
    print(f"{5 * options.rate / used['seconds']:.0f} rounds/s; a machine writes {used['bytes'] / each / 1e6:.0f} MB/s "
          f"on {used['writing'] / each:.3f} cores, and its agent takes {used['rest'] / each:.3f} more; "
          f"synced: {within}; all bytes right")


if __name__ == "__main__":
    main()
