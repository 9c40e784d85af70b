#!/usr/bin/python3
"""How fast `tidelock ms` writes a large array's visibilities, as a multiple of real time.

Correlating so many inputs would take far longer than writing them, so the sums are made up."""
import argparse
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

PROGRAM = Path(os.environ.get("TIDELOCK_BUILD", Path(__file__).resolve().parents[2] / "build")) / "tidelock"
ROUNDS_IN_A_SECOND = 20000
SPECTRA = 16 * ROUNDS_IN_A_SECOND
CHANNELS = 128
LABEL = np.dtype([("tag", "<u4"), ("design", "<u4"), ("round", "<u8"), ("scan", "V56")])


def write_graph(path: Path, *options: str) -> int:
    """Returns the round in which the first integration begins to leave."""
    with path.open("w") as file:
        said = subprocess.run([PROGRAM, "correlator", *options], stdout=file, stderr=subprocess.PIPE, text=True,
                              check=True).stderr
    return int(re.findall(r"K integrations take (\d+)", said)[0])


def last_label(graph: Path, rounds: int, *options: str) -> np.void:
    frames = subprocess.check_output(
        [PROGRAM, "reference", graph, "--output=visibilities", f"--rounds={rounds}", *options])
    return np.frombuffer(frames, LABEL, 1, len(frames) - len(frames) // rounds)[0]


def label_of_a_scan(folder: Path) -> np.void:
    graph = folder / "small.toml"
    return last_label(graph, write_graph(graph, "--inputs=2", "--simulate", "--integration=64") + 64)


def slices_of_a_second(inputs: int) -> np.ndarray:
    """By round, with an engine for each channel."""
    baselines = inputs * (inputs + 1) // 2
    own = np.arange(inputs) * (np.arange(inputs) + 3) // 2
    words = -(-(3 * baselines + inputs) // ROUNDS_IN_A_SECOND)
    results = np.zeros((CHANNELS, words * ROUNDS_IN_A_SECOND), "<f4")
    random = np.random.default_rng(1)
    for result in results:
        sums = result[:3 * baselines].reshape(baselines, 3)
        sums[:, :2] = random.normal(0, 512 * SPECTRA**0.5, (baselines, 2))
        sums[own, 0] = random.uniform(400, 600, inputs) * SPECTRA
        sums.view("<u4")[:, 2] = SPECTRA
    by_round = results.reshape(CHANNELS, ROUNDS_IN_A_SECOND, words).swapaxes(0, 1)
    return by_round.reshape(ROUNDS_IN_A_SECOND, -1).view("u1")


def write_output(folder: Path, inputs: int, seconds: int) -> None:
    graph = folder / "graph.toml"
    first = write_graph(graph, f"--inputs={inputs}", "--integration=1s", "--outputs=1", f"--engines={CHANNELS}")
    labels = np.full(ROUNDS_IN_A_SECOND, label_of_a_scan(folder))
    labels["design"] = last_label(graph, 1, "--synthetic=1")["design"]
    slices = slices_of_a_second(inputs)
    with (folder / "output").open("wb") as file:
        for second in range(seconds):
            labels["round"] = first + second * ROUNDS_IN_A_SECOND + np.arange(ROUNDS_IN_A_SECOND)
            np.hstack([labels.view("u1").reshape(ROUNDS_IN_A_SECOND, -1), slices]).tofile(file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--inputs", type=int, default=512)
    parser.add_argument("--seconds", type=int, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        write_output(folder, options.inputs, options.seconds)
        with (folder / "output").open("rb") as output:
            began = time.monotonic()
            subprocess.run([PROGRAM, "ms", folder / "graph.toml", "--to", folder / "set.ms"], stdin=output, check=True)
            took = time.monotonic() - began
    print(f"{options.inputs} inputs took {took:.2f} s: {options.seconds / took:.2f} times real time")


if __name__ == "__main__":
    main()
