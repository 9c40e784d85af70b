#!/usr/bin/env python3
"""Lists every frame and shard on a stopped machine's disk, so that the judge can count copies.

On real machines, run it on each with the same WHY before its agent starts again. Then put all that it wrote into
the record's folder, and judge that.
"""
import argparse
import json
import time
import uuid
from pathlib import Path

from disks import TRAILER_BYTES, log_files
from oracle import digests
from shapes import Graph


def search(data, graph, machine, why, into):
    began, found = time.time(), {log: [] for log in graph.frame_bytes}
    for log in graph.frame_bytes:
        for file in log_files(data, graph, log):
            name = f"disk-{uuid.uuid4().hex}.crc"
            stride = file.record_bytes
            (into / name).write_bytes(digests(file.path.read_bytes(), stride - TRAILER_BYTES, stride))
            found[log].append((file.epoch, file.shard, file.k, file.first, name))
    findings = {"why": why, "machine": machine, "began": began, "found": found}
    (into / f"search-{uuid.uuid4().hex}.json").write_text(json.dumps(findings))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("why", help="the occasion, such as 'after the power cut'")
    parser.add_argument("--graph", type=Path, required=True)
    parser.add_argument("--name", required=True, help="the machine's")
    parser.add_argument("--dir", type=Path, required=True, help="its agent's")
    parser.add_argument("--into", type=Path, required=True)
    options = parser.parse_args()
    options.into.mkdir(parents=True, exist_ok=True)
    search(options.dir, Graph(options.graph.read_text()), options.name, options.why, options.into)
