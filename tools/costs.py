#!/usr/bin/python3
"""Brings tests/costs.txt up to date with the times that tests/run.py has recorded in build/times.txt."""
import math
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TABLE = ROOT / "tests/costs.txt"
# A script's peaks are far above its mean, and the compilers that run beside it need cores too.
HEADROOM = 2
MOST_CORES = 2  # A script that needs more says so itself.


def has_script(name: str) -> bool:
    script = name.partition(":")[0]
    return (ROOT / script.replace("system/", "tests/system/", 1)).exists()


def main() -> None:
    heading, *rows = TABLE.read_text().splitlines()
    costs = {name: (int(cores), int(seconds)) for cores, seconds, name in (row.split(maxsplit=2) for row in rows)}
    for row in (ROOT / "build/times.txt").read_text().splitlines():
        cpu_s, wall_s, name = row.split(maxsplit=2)
        cores = math.ceil(HEADROOM * float(cpu_s) / float(wall_s))
        costs[name] = min(max(cores, 1), MOST_CORES), math.ceil(float(wall_s))
    rows = [f"{cores} {seconds:3} {name}" for name, (cores, seconds) in sorted(costs.items()) if has_script(name)]
    TABLE.write_text("\n".join([heading, *rows, ""]))
    print(f"{len(rows)} scripts")


if __name__ == "__main__":
    main()
