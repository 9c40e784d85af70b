#!/usr/bin/env python3
"""Runs every scenario with new seeds, several at a time, and prints a table for RESULTS.md."""
import argparse
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from nemesis import PROGRAM, SKIPPED
from scenarios import SCENARIOS


def play(name, seed, options):
    folder = options.records / f"{name}-{seed}"
    began = time.time()
    done = subprocess.run([sys.executable, Path(__file__).with_name("nemesis.py"), name, "--seed", str(seed), "--rate",
                           str(options.rate), "--record", folder, "--program", options.records / "tidelock"],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                          start_new_session=True)  # Linux shares the cores out by session, so none starves the others.
    folder.with_suffix(".txt").write_text(done.stdout)
    if done.returncode == 0:
        shutil.rmtree(folder)
    gaps = re.findall(r"output gap +([\d.]+) s +of it here +([\d.]+) s +ack gap +[\d.]+ s  (.*)", done.stdout)
    gap = max((float(found[0]) for found in gaps), default=0)
    _, part, fault = max(gaps, key=lambda found: float(found[1]), default=("0", "0", ""))
    rounds = re.search(r"^(\d+) rounds in", done.stdout, re.M)
    verdict = min(re.findall(r"^verdict: (.*)", done.stdout, re.M), default=None)  # Of several runs, a broken one.
    print(f"| {name} | {seed} | {time.time() - began:.0f} | {rounds[1] if rounds else 0} | {len(gaps)} | "
          f"{gap:.2f} | {float(part):.2f} ({fault}) | {verdict or 'THE CHECKER FAILED'} |", flush=True)
    return done.returncode in (0, SKIPPED)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), help="which to run")
    parser.add_argument("--repeat", type=int, default=1, help="seeds for each")
    parser.add_argument("--jobs", type=int, default=6, help="scenarios at a time; each takes a core or two")
    parser.add_argument("--rate", type=int, default=1000, help="rounds per second")
    parser.add_argument("--records", type=Path, help="where reports, and the records of failures, are kept")
    parser.add_argument("--program", type=Path, default=PROGRAM, help="tidelock")
    options = parser.parse_args()
    options.records = (options.records or Path(tempfile.mkdtemp(prefix="sweep-"))).resolve()
    options.records.mkdir(parents=True, exist_ok=True)
    shutil.copy(options.program, options.records / "tidelock")  # So that a build meanwhile changes nothing.
    for helper in options.program.parent.glob("tidelock-*"):
        shutil.copy(helper, options.records)

    print("| scenario | seed | seconds | rounds | faults and heals | longest output gap, s | "
          "longest with no new fault or heal (after) | verdict |")
    print("|---|---|---|---|---|---|---|---|", flush=True)
    runs = [(name, random.randrange(10**6)) for name in options.scenarios * options.repeat]
    with ThreadPoolExecutor(options.jobs) as pool:
        held = list(pool.map(lambda run: play(*run, options), runs))
    for program in options.records.glob("tidelock*"):
        program.unlink()
    print(f"\n{sum(held)} of {len(held)} without a breach; reports are in {options.records}")
    return 0 if all(held) else 1


if __name__ == "__main__":
    sys.exit(main())
