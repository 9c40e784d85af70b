#!/usr/bin/python3
"""Plots what the clocks buy, from campaign trials of the same graphs under elastic and greedy pacing.

    bench/clocks/plot.py results/*.json --to clocks-bought.png

Trials that ran flat out give the rate, those with several freezes the gaps, and the other paced ones the rest.
"""
import argparse
import json
import statistics
import sys
import tomllib
from pathlib import Path

from matplotlib.figure import Figure

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "campaign"))
from report import percentile

COLOURS = {"elastic": "tab:blue", "greedy": "tab:orange"}


def load(path):
    result = json.loads(path.read_text())
    return result | {"case": f"{tomllib.loads(result['graph'])['name']}\non {len(result['machines'])}",
                     "pacing": "greedy" if "greedy" in result["submit"] else "elastic"}


def rate(result):
    (start, first), *_, (end, last) = result["timeline"]
    return (last - first) / (end - start)


def dots(axes, title, results, figure_of):
    """One for each trial."""
    cases = sorted({result["case"] for result in results})
    for side, (pacing, colour) in zip((-0.12, 0.12), COLOURS.items()):
        own = [result for result in results if result["pacing"] == pacing]
        axes.plot([cases.index(result["case"]) + side for result in own], list(map(figure_of, own)), "o", color=colour, alpha=0.7, label=pacing)
    axes.set_xticks(range(len(cases)), cases, fontsize=8)
    axes.set(title=title, xlim=(-0.5, len(cases) - 0.5))
    axes.set_ylim(0, 1.1 * axes.get_ylim()[1])


def gaps(axes, results):
    for case, style in zip(sorted({result["case"] for result in results}), ("o-", "s--", "^:", "v-.", "d-", "x--")):
        for result in (result for result in results if result["case"] == case):
            points = [(1000 * freeze["seconds"], 1000 * freeze["longest_gap_s"]) for freeze in result["freezes"]]
            axes.loglog(*zip(*points), style, color=COLOURS[result["pacing"]], markersize=4,
                        label=case.replace("\n", " ") if result["pacing"] == "elastic" else None)
    axes.set(title="longest gap in the output, ms", xlabel="a node is frozen for, ms")
    axes.legend(fontsize=7)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("results", nargs="+", type=Path)
    parser.add_argument("--to", required=True)
    options = parser.parse_args()
    results = list(map(load, options.results))
    paced = [result for result in results if result["rate"] and not result["freezes"]]
    figure = Figure(figsize=(14, 7), layout="constrained")
    axes = figure.subplots(2, 3).flatten()
    dots(axes[0], "rounds/s, flat out", [result for result in results if not result["rate"]], rate)
    dots(axes[1], "busy cores, mean of the machines", paced, lambda result: statistics.mean(each["cpu"]["busy"] for each in result["machines"]))
    dots(axes[2], "antenna to reader, 99th percentile, s", paced, lambda result: percentile(result["latencies_ms"], 0.99) / 1000)
    dots(axes[3], "ticks stalled, %", paced, lambda result: 100 * result["clocks"]["stalled"])
    dots(axes[4], "bytes sent in 5 ms: 99th percentile over mean", paced, lambda result: statistics.median(each["burstiness"] for each in result["machines"]))
    gaps(axes[5], [result for result in results if len(result.get("freezes", [])) > 1])
    axes[0].legend(loc="lower left")
    figure.savefig(options.to, dpi=80)


if __name__ == "__main__":
    main()
