#!/usr/bin/python3
"""Sound files have a comment that names their columns in the usual order, such as the words of `correlator --help`.
They must be read as without it. With --control there is none."""
# Bug: 1475
import sys

from support.lab import START, Lab, ok, tl

FILES = [("--schedule", "# TIME FIELD RA DEC [calibrator]", "+0 a 13:20:00 -40:00:00 calibrator\n"),
         ("--gains", "# ANTENNA CHANNEL[-LAST] GAIN [PHASE]", "ant0 3-5 0.5 30\n"),
         ("--schedule", "# time field ra dec", "+0 a 13 20 00 -40 00 00\n"),
         ("--schedule", "# Columns: time field ra dec", "+0 a 200 -40\n"),
         ("--schedule", "# time field ra(hh:mm:ss) dec(dd:mm:ss)", "+0 a 13:20:00 -40:00:00\n"),
         ("--layout", "# name x(east) y(north) z(up)", "a 0 0 0\nb 100.5 -20 1\nc 30 70 2\n")]

with Lab() as c:
    def graph(option, text):
        (c.root / "table").write_text(text)
        return tl("correlator", "--site=-30.711,21.4439,1050", "--start", START, option, c.root / "table",
                  *["--inputs", 2] * (option != "--layout"))

    failures = 0
    for option, comment, rows in FILES:
        done = graph(option, rows if "--control" in sys.argv else f"{comment}\n{rows}")
        if done.stdout != ok(graph(option, rows)):
            print(f"{comment}: exit {done.returncode}: {done.stderr.decode().strip()}")
            failures += 1
    sys.exit(int(failures > 0))
