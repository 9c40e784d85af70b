"""Computes what each trial's graph must give for its antennas' noise, and compares that with what the reader got."""
import collections
import json
import os
import re
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import IO

import noise
import reader

LABEL_HEADING_BYTES = 8  # Its tag and its design.


def run(options):
    alike = collections.defaultdict(list)
    for path in options.results:
        result = json.loads(path.read_text())
        for output, digests in result["digests"].items():
            alike[result["graph"], result["seed"], output].append((path, digests))
    wrong = False
    for (graph, seed, output), trials in alike.items():
        right = right_digests(options, graph, seed, output, max(len(digests) for _, digests in trials))
        for path, digests in trials:
            same = next((block for block, digest in enumerate(digests) if right[block:block + 1] != [digest]), len(digests))
            verdict = "nothing was read" if not digests else "all right" if same == len(digests) else "then WRONG BYTES"
            print(f"{path}: {output}: {same * reader.BLOCK_ROUNDS} rounds, {verdict}", flush=True)
            wrong |= verdict != "all right"
    return int(wrong)


def right_digests(options, graph, seed, output, blocks):
    rounds = str(blocks * reader.BLOCK_ROUNDS)
    with tempfile.TemporaryDirectory() as scratch:
        path = write_graph_without_feeds(Path(scratch), graph, seed, options.include)
        command = ["reference", path, "--rounds", rounds, "--output", output, "--threads", str(len(os.sched_getaffinity(0)))]
        frame_bytes = noise.frame_sizes(graph)[1][output]
        heading = label_heading(options.tidelock, Path(scratch), graph, output)
        with subprocess.Popen([options.tidelock, *command], stdout=subprocess.PIPE) as process:
            return list(reader.digests(Relabelled(process.stdout, frame_bytes, heading), frame_bytes))


def label_heading(tidelock: Path, folder: Path, graph: str, output: str) -> bytes:
    """What every frame of a correlator begins with. It names the graph, so the stand-in's has to be replaced."""
    parsed = tomllib.loads(graph)
    writer = next(each["from"] for each in parsed["output"] if each["name"] == output)
    if next(node["stage"] for node in parsed["node"] if node["name"] == writer) != "label":
        return b""
    (folder / "true.toml").write_text(graph)
    return subprocess.check_output([tidelock, "reference", folder / "true.toml", "--synthetic", "1", "--rounds", "1",
                                    "--output", output])[:LABEL_HEADING_BYTES]


class Relabelled:
    """A stream of frames, each with its first bytes replaced."""

    def __init__(self, stream: IO[bytes], frame_bytes: int, heading: bytes) -> None:
        self.stream, self.frame_bytes, self.heading, self.rest = stream, frame_bytes, heading, b""

    def read(self, most: int) -> bytes:
        if not self.rest and (frame := self.stream.read(self.frame_bytes)):
            self.rest = self.heading + frame[len(self.heading):]
        taken, self.rest = self.rest[:most], self.rest[most:]
        return taken


def write_graph_without_feeds(folder, graph, seed, include):
    (folder / "pool").write_bytes(noise.pool(seed))
    subprocess.run(["c++", "-std=c++20", "-O2", "-shared", "-fPIC", f"-I{include}", Path(__file__).with_name("pool_stage.cpp"),
                    "-o", folder / "pool.so"], check=True)
    stand_in = f'stage = "pool"\nparams = {{{{ file = "{folder}/pool", first = {{}} }}}}'
    graph = re.sub(r'(name = "(.*)"\n)stage = "input"', lambda node: node[1] + stand_in.format(noise.first_byte(node[2])), graph)
    (folder / "graph.toml").write_text('plugins = ["pool.so"]\n' + graph)
    return folder / "graph.toml"
