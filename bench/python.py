#!/usr/bin/python3
"""Rounds of 4 KB per second through the Python package, with every byte checked. Run `make python` first."""
import argparse
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "build/python"))
import tidelock  # noqa: E402


def timed(title, rounds, work):
    began, cpu = time.monotonic(), time.process_time()
    work()
    took = time.monotonic() - began
    print(f"{title:32} {rounds / took:9,.0f} rounds/s, {(time.process_time() - cpu) / took:4.0%} of a core")


def follow(cluster, expected):
    end = 0
    for first, rows in cluster.follow("out", stop=len(expected)):
        assert first == end and np.array_equal(rows, expected[first:first + len(rows)])
        end += len(rows)
    assert end == len(expected)


def graph_of(stage, **params):
    graph = tidelock.Graph(stage, rate=20000)
    graph.output("out", graph.node("source", stage, **params))
    return graph


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=200_000)
    rounds = parser.parse_args().rounds
    noise = graph_of("noise", seed=1)
    expected = noise.reference("out", rounds)
    with tempfile.TemporaryDirectory() as folder, tidelock.LocalCluster(folder) as cluster:
        cluster.submit(noise, rounds=rounds)
        timed("follow a run at 20,000 rounds/s", rounds, lambda: follow(cluster, expected))
        cluster.wait()
        timed("read what is saved", rounds, lambda: follow(cluster, expected))
    with tempfile.TemporaryDirectory() as folder, tidelock.LocalCluster(folder) as cluster:
        cluster.submit(graph_of("input"), rounds=rounds, rate="max")
        timed("feed", rounds, lambda: cluster.feed("source", expected))
        follow(cluster, expected)


if __name__ == "__main__":
    main()
