#!/usr/bin/python3
"""Antennas have numbers for names, and a comment says what the other three columns are. The graph must be the same as
without the comment, or the file be refused. With --control there is no comment."""
# Bug: 1474
import sys

from support.lab import START, Lab, ok, tl

ROWS = "1 0 0 0\n2 100.5 -20 1\n3 30 70 2\n"

with Lab() as c:
    def graph(option, text):
        (c.root / "table").write_text(text)
        return tl("correlator", "--site=-30.711,21.4439,1050", "--start", START, option, c.root / "table",
                  *["--inputs", 2] * (option != "--layout"))

    failures = 0
    for comment in ("# east north up metres", "# East, North, Up, in metres", "# E N U coordinates"):
        done = graph("--layout", ROWS if "--control" in sys.argv else f"{comment}\n{ROWS}")
        if done.returncode != 2 and done.stdout != ok(graph("--layout", ROWS)):
            print(f"{comment}: exit {done.returncode}, and the antennas are elsewhere")
            failures += 1
    sys.exit(int(failures > 0))
