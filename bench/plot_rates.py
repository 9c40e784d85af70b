#!/usr/bin/python3
"""Draws docs/rates.png from the table of runs flat out in docs/performance.md."""
import statistics
from pathlib import Path

from matplotlib.figure import Figure

DOCS = Path(__file__).resolve().parents[1] / "docs"
REAL_TIME = 20_000


def table_of_runs() -> list[dict[str, str]]:
    section = (DOCS / "performance.md").read_text().split("### Flat out")[1].split("\n#")[0]
    titles, _, *rows = ([cell.strip() for cell in line.split("|")] for line in section.splitlines() if "|" in line)
    return [dict(zip(titles, row)) for row in rows]


def main() -> None:
    rows = table_of_runs()
    figure = Figure(figsize=(7, 3.6), layout="constrained")
    axes = figure.subplots()
    machines = [int(row["machines"]) for row in rows]
    for column, label, colour in ("Tidelock", "Tidelock", "tab:blue"), ("bare", "the bare program", "tab:gray"):
        runs = [[int(rate.replace(",", "")) for rate in row[column].split(";")] for row in rows]
        axes.plot(machines, [statistics.median(rates) for rates in runs], color=colour, label=f"{label}, median")
        for count, rates in zip(machines, runs):
            axes.plot([count] * len(rates), rates, "o", color=colour, markersize=4)
    axes.axhline(REAL_TIME, color="tab:red", linestyle="--", linewidth=1, label="real time")
    axes.set(xscale="log", ylim=(0, None), xlabel="machines (antennas)", ylabel="rounds/s, flat out")
    axes.set_xticks(machines, [f"{row['machines']} ({row['antennas']})" for row in rows])
    axes.minorticks_off()
    axes.legend(loc="lower left", frameon=False)
    figure.savefig(DOCS / "rates.png", dpi=110)


if __name__ == "__main__":
    main()
