#!/usr/bin/python3
"""A header behind a # gives other units than the usual, or another order. It must be obeyed, or the file be refused.
With --control it has no # before it."""
# Bug: 1548
import sys

from support.lab import START, Lab, tl

DEGREES = "a -30.7 21.4 1050\nb -25.9 27.7 1050\nc -33.9 18.5 1050\n"
FILES = [("--layout", "lat lon height", DEGREES),
         ("--layout", "dish latitude longitude height", DEGREES),
         ("--layout", "dish lat lon height", "a -30.711 21.443 1050\nb -30.712 21.445 1050\nc -30.715 21.44 1050\n"),
         ("--layout", "dish lat lon alt", "a -30.711 21.443 1050\nb -30.712 21.445 1052\nc -30.715 21.44 1055\n"),
         ("--layout", "name east(kilometres) north(kilometres) up(kilometres)", "a 0 0 0\nb 10 20 0\n"),
         ("--schedule", "time field ra(hrs) dec", "+0 a 13.5 -20\n"),
         ("--schedule", "time field ra(hour) dec(deg)", "+0 a 13.5 -20\n"),
         ("--schedule", "time field ra[hourangle] dec[deg]", "+0 a 13.5 -20\n"),
         ("--schedule", "time field ra(radian) dec(radian)", "+0 a 1.5 -0.5\n"),
         ("--schedule", "time field dec ra equinox 2000", "+0 a 10 20\n")]

with Lab() as c:
    def graph(option, text):
        (c.root / "table").write_text(text)
        return tl("correlator", "--site=-30.711,21.4439,1050", "--start", START, option, c.root / "table",
                  *["--inputs", 2] * (option != "--layout"))

    failures = 0
    for option, header, rows in FILES:
        done = graph(option, "# " * ("--control" not in sys.argv) + f"{header}\n{rows}")
        if done.returncode == 0 and done.stdout == graph(option, rows).stdout:
            print(f"{header}: exit 0, and the same graph as with no header")
            failures += 1
    sys.exit(int(failures > 0))
