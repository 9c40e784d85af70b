#!/usr/bin/python3
"""A table whose comment gives a column another unit must not be read as if it had none. With --control each comment
lacks the word in braces."""
# Bug: 2067
import re
import sys

from support.lab import START, Lab, ok, tl

GAINS, SCANS = "ant0 5 0.9 1.57\nant1 5 1.1 -0.5\n", "+0 one 3.539 -0.532\n"
TABLES = [("--gains", "phase {delay} in radians", GAINS),
          ("--gains", "gain {error} (dB), phase {error} (rad)", GAINS),
          ("--gains", "phase in radians ({range} -pi to pi)", GAINS),
          ("--schedule", "ra dec in radians - {range} 0 to 2pi", SCANS),
          ("--layout", "positions in feet ({survey} of 1998)", "a 0 0 0\nb 100 20 1\nc -90 70 2\n"),
          ("--layout", "positions in feet ({accuracy} 0.1)", "a 0 0 0\nb 100 20 1\nc -90 70 2\n")]

with Lab() as c:
    def graph(option, text):
        (c.root / "table").write_text(text)
        return tl("correlator", "--site=-30.711,21.4439,1050", "--start", START, option, c.root / "table",
                  *["--inputs", 2] * (option != "--layout"))

    ignored = []
    for option, comment, table in TABLES:
        comment = re.sub(r"{(\w+)}", "" if "--control" in sys.argv else r"\1", comment)
        if graph(option, f"# {comment}\n{table}").stdout == ok(graph(option, table), "correlator"):
            ignored.append(comment)
    print("these are ignored:", ignored)
    sys.exit(int(bool(ignored)))
