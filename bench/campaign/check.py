"""Computes what each trial's graph must give for its antennas' noise, and compares that with what the reader got."""
import collections
import json
import re
import subprocess
import tempfile
from pathlib import Path

import noise
import reader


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
        command = ["reference", path, "--rounds", rounds, "--output", output]
        if options.by == "run":
            folder = ["--dir", Path(scratch) / "run"]
            subprocess.run([options.tidelock, "run", path, *folder, "--rounds", rounds, "--rate", "max", "--machines", "2"],
                           check=True, stderr=subprocess.DEVNULL)
            command = ["read", *folder, output]
        with subprocess.Popen([options.tidelock, *command], stdout=subprocess.PIPE) as process:
            return list(reader.digests(process.stdout, noise.frame_sizes(graph)[1][output]))


def write_graph_without_feeds(folder, graph, seed, include):
    (folder / "pool").write_bytes(noise.pool(seed))
    subprocess.run(["c++", "-std=c++20", "-O2", "-shared", "-fPIC", f"-I{include}", Path(__file__).with_name("pool_stage.cpp"),
                    "-o", folder / "pool.so"], check=True)
    stand_in = f'stage = "pool"\nparams = {{{{ file = "{folder}/pool", first = {{}} }}}}'
    graph = re.sub(r'(name = "(.*)"\n)stage = "input"', lambda node: node[1] + stand_in.format(noise.first_byte(node[2])), graph)
    (folder / "graph.toml").write_text('plugins = ["pool.so"]\n' + graph)
    return folder / "graph.toml"
