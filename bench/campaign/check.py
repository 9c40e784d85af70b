"""Computes what each trial's graph must give for its antennas' noise, and compares that with what the reader got."""
import collections
import io
import itertools
import json
import os
import re
import subprocess
import tempfile
import tomllib
from pathlib import Path

import noise
import reader

LABEL_HEADING_BYTES = 8  # Its tag and its design.
ON_ALL_CORES = ["--threads", str(max(2, len(os.sched_getaffinity(0))))]


def run(options):
    alike = collections.defaultdict(list)
    for path in options.results:
        result = json.loads(path.read_text())
        alike[result["graph"], result["seed"]] += [(path, output, digests) for output, digests in result["digests"].items()]
    wrong = False
    for (graph, seed), reads in alike.items():
        right = list(right_digests(options, graph, seed, max(len(digests) for _, _, digests in reads)))
        for path, output, digests in reads:
            wrong |= not judge(f"{path}: {output}", digests, [block[output] for block in right])
    return int(wrong)


def judge(name: str, digests: list[str], right: list[str]) -> bool:
    same = next((block for block, digest in enumerate(digests) if right[block:block + 1] != [digest]), len(digests))
    verdict = "nothing was read" if not digests else "all right" if same == len(digests) else "then WRONG BYTES"
    print(f"{name}: {same * reader.BLOCK_ROUNDS} rounds, {verdict}", flush=True)
    return verdict == "all right"


def right_digests(options, graph, seed, blocks):
    """For each block, that of every output."""
    sizes = noise.frame_sizes(graph)[1]
    with tempfile.TemporaryDirectory() as scratch:
        path = write_graph_without_feeds(Path(scratch), graph, seed, options.include)
        headings = {output: label_heading(options.tidelock, Path(scratch), graph, output) for output in sizes}
        command = [options.tidelock, "reference", path, "--rounds", str(blocks * reader.BLOCK_ROUNDS), *ON_ALL_CORES]
        with subprocess.Popen(command + [f"--output={output}" for output in sizes], stdout=subprocess.PIPE) as process:
            for _ in range(blocks):
                frames = collections.defaultdict(list)
                for _, (output, size) in itertools.product(range(reader.BLOCK_ROUNDS), sizes.items()):
                    frames[output] += [headings[output], process.stdout.read(size)[len(headings[output]):]]
                yield {output: next(reader.digests(io.BytesIO(b"".join(frames[output])), size), None) for output, size in sizes.items()}


def label_heading(tidelock: Path, folder: Path, graph: str, output: str) -> bytes:
    """What every frame of a correlator begins with. It names the graph, so the stand-in's has to be replaced."""
    parsed = tomllib.loads(graph)
    writer = next(each["from"] for each in parsed["output"] if each["name"] == output)
    if next(node["stage"] for node in parsed["node"] if node["name"] == writer) != "label":
        return b""
    (folder / "true.toml").write_text(graph)
    return subprocess.check_output([tidelock, "reference", folder / "true.toml", "--synthetic", "1", "--rounds", "1",
                                    "--output", output, *ON_ALL_CORES])[:LABEL_HEADING_BYTES]


def write_graph_without_feeds(folder, graph, seed, include):
    (folder / "pool").write_bytes(noise.pool(seed))
    subprocess.run(["c++", "-std=c++20", "-O2", "-shared", "-fPIC", f"-I{include}", Path(__file__).with_name("pool_stage.cpp"),
                    "-o", folder / "pool.so"], check=True)
    stand_in = f'stage = "pool"\nparams = {{{{ file = "{folder}/pool", first = {{}} }}}}'
    graph = re.sub(r'(name = "(.*)"\n)stage = "input"', lambda node: node[1] + stand_in.format(noise.first_byte(node[2])), graph)
    (folder / "graph.toml").write_text('plugins = ["pool.so"]\n' + graph)
    return folder / "graph.toml"
