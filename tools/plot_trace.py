#!/usr/bin/python3
"""Plots what `tidelock trace` recorded: every node's rate and every link's occupancy. Several traces go side by side.

    tidelock trace --dir obs --seconds 10 > elastic.jsonl
    plot_trace.py elastic.jsonl --to clocks.png
"""
import argparse
import json
from pathlib import Path

import numpy
from matplotlib.figure import Figure


def draw(path, rates, occupancies):
    heading, *samples = map(json.loads, path.read_text().splitlines())
    times = [sample["time_s"] for sample in samples]
    rates.set_title(path.stem)
    rates.plot(times, [sample["rates"] for sample in samples], color="tab:blue", linewidth=0.6, alpha=0.35)
    if heading["scheduled_rate"]:
        rates.axhline(heading["scheduled_rate"], color="black", linestyle=":", linewidth=1, label="schedule")
        rates.legend(loc="upper left")
    fills = numpy.array([sample["occupancies"] for sample in samples]) / [link["bound"] for link in heading["links"]]
    occupancies.set_xlabel("seconds")
    return occupancies.pcolormesh(times, range(len(heading["links"])), 100 * fills.T, shading="nearest",
                                  cmap="RdBu_r", vmin=0, vmax=100, rasterized=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("traces", nargs="+", type=Path, metavar="TRACE")
    parser.add_argument("--to", required=True, help="a .png, .svg or .pdf file")
    options = parser.parse_args()
    figure = Figure(figsize=(3 + 4 * len(options.traces), 5.5), layout="constrained")
    axes = figure.subplots(2, len(options.traces), sharex="col", sharey="row", squeeze=False)
    meshes = [draw(path, *column) for path, column in zip(options.traces, axes.T)]
    axes[0, 0].set(ylabel="each node's rounds/s", ylim=(0, None))
    axes[1, 0].set(ylabel="link, in file order")
    figure.colorbar(meshes[0], ax=axes[1], label="occupancy, % of bound")
    figure.savefig(options.to, dpi=90)


if __name__ == "__main__":
    main()
