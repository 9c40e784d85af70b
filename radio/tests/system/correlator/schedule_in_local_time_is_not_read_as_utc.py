#!/usr/bin/python3
"""docs/correlator.md: a file is refused if a comment gives another order, unit or frame than it would be read in.

A schedule's comment says that its times are local, or that its offsets are minutes. It must not be read as if they
were UTC and seconds. With --control the comments say UTC and seconds."""
# Bug: 2225
import sys

from support.lab import START, Lab, ok, tl

CONTROL = "--control" in sys.argv
CASES = {
    "2027-03-01T05:00:00": ["times in UTC"] if CONTROL else [
        "times in SAST", "times are local", "all times UTC+2", "local time, field, ra, dec", "times in TAI"],
    "+30": ["offsets in seconds"] if CONTROL else ["offsets in minutes"],
}


def read(text):
    (c.root / "night.txt").write_text(text)
    return tl("correlator", "--inputs", 3, "--start", START, "--schedule", c.root / "night.txt")


with Lab() as c:
    wrong = []
    for time, comments in CASES.items():
        row = f"{time} deep1 200.0 -40.0\n"
        plain = ok(read(row))
        wrong += [comment for comment in comments if (read(f"# {comment}\n{row}").stdout == plain) != CONTROL]
    print("misread under these comments:", wrong)
    sys.exit(int(bool(wrong)))
