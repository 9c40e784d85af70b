#!/usr/bin/python3
"""A header behind a # gives another order or unit than the usual. It must be obeyed, or the file be refused. With
--control the header has no # before it."""
# Bug: 1476
import sys

from support.lab import START, Lab, ok, tl

SWAPPED, PLACES = "a 0 0 0\nb -20 100.5 1\nc 70 30 2\n", "a 0 0 0\nb 100.5 -20 1\nc 30 70 2\n"
FILES = [("--schedule", "time field dec ra\n" + "# +0 done 1 2\n" * 16 + "+0 a 10 20\n", "+0 a 20 10\n"),
         ("--layout", "name north east up\n" + "# broken 1 2 3\n" * 16 + SWAPPED, PLACES),
         ("--schedule", "time field dec ra intent notes\n+0 a 10 20\n", "+0 a 20 10\n"),
         ("--layout", "name north east elevation\n" + SWAPPED, PLACES),
         ("--layout", "antenna name east(ft) north(ft) up(ft)\na 0 0 0\nb 1000 0 0\n", "a 0 0 0\nb 304.8 0 0\n")]

with Lab() as c:
    def graph(option, text):
        (c.root / "table").write_text(text)
        return tl("correlator", "--site=-30.711,21.4439,1050", "--start", START, option, c.root / "table",
                  *["--inputs", 2] * (option != "--layout"))

    failures = 0
    for option, text, meant in FILES:
        done = graph(option, text if "--control" in sys.argv else "# " + text)
        if done.returncode != 2 and done.stdout != ok(graph(option, meant)):
            print(f"{text.splitlines()[0]}: exit {done.returncode}, and another graph than was meant")
            failures += 1
    sys.exit(int(failures > 0))
