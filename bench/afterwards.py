#!/usr/bin/env python3
"""What users wait for once a run has ended: reading it, auditing and replaying it, and repairing a lost disk."""
import argparse
import contextlib
import hashlib
import shutil
import subprocess
import time
from collections.abc import Iterator

from harness import Cluster, Graph, Observation

FRAME_BYTES = 4096


def graph_of(feeds: int) -> Graph:
    text = 'name = "night"\nrate = 20000\n[defaults]\ndelay = 512\nbound = 1024\n'
    for feed in range(feeds):
        text += f'[[node]]\nname = "feed{feed}"\nstage = "input"\n[[link]]\nfrom = "feed{feed}"\nto = "sum"\n'
    text += '[[node]]\nname = "sum"\nstage = "mix"\nparams = { seed = 1 }\n'
    return Graph(text + '[[output]]\nname = "out"\nfrom = "sum"\n')


@contextlib.contextmanager
def timed(cluster: Cluster, name: str, size: int) -> Iterator[None]:
    cpu_s, began = cluster.cpu_seconds(), time.monotonic()
    yield
    seconds = time.monotonic() - began
    print(f"{name:12} {seconds:6.2f} s, {size / seconds / 1e9:5.2f} GB/s; "
          f"the machines took {(cluster.cpu_seconds() - cpu_s) / size * 1e9:5.2f} core-seconds a GB", flush=True)


def digest(cluster: Cluster, *words: str) -> str:
    with cluster.spawn("read", *words, stdout=subprocess.PIPE) as reader:
        return hashlib.file_digest(reader.stdout, "sha256").hexdigest()


def logged_bytes(cluster: Cluster, machine: str) -> int:
    return sum(path.stat().st_size for path in (cluster.root / machine).glob("runs/*/logs/*.log"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=10)
    parser.add_argument("--feeds", type=int, default=2)
    parser.add_argument("--rounds", type=int, default=250_000)
    options = parser.parse_args()
    graph, size = graph_of(options.feeds), options.rounds * FRAME_BYTES
    with Cluster(options.machines) as cluster:
        status = Observation(cluster, graph, options.rounds).finish().status
        for words in ["out"], ["--feed", "feed0"]:
            with timed(cluster, " ".join(["read", *words[:-1]]), size):
                if cluster.spawn("read", *words, stdout=subprocess.DEVNULL).wait() != 0:
                    raise RuntimeError("read has failed")
        fed = digest(cluster, "--feed", "feed0")
        with timed(cluster, "audit", (options.feeds + 1) * size):
            cluster.call("audit", "--run", "night")
        spared = {status["coordinator"], *status["outputs"][0]["machines"]}
        lost = min(cluster.machines, key=spared.__contains__)
        held = logged_bytes(cluster, lost)
        cluster.kill(lost)
        shutil.rmtree(cluster.root / lost)
        with timed(cluster, "repair", held):
            cluster.start(lost)
            while logged_bytes(cluster, lost) < 0.999 * held:
                time.sleep(0.02)
        right = graph.right_digest("out", options.rounds)
        if digest(cluster, "--feed", "feed0") != fed or digest(cluster, "out") != right:
            raise RuntimeError("WRONG BYTES")
        with timed(cluster, "replay", (options.feeds + 1) * size):
            cluster.call("replay", "--run", "night", "--name", "again")
        if digest(cluster, "--run", "again", "out") != right:
            raise RuntimeError("WRONG BYTES")
    print("all bytes right")


if __name__ == "__main__":
    main()
