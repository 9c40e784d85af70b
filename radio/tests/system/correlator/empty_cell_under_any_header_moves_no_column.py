#!/usr/bin/python3
"""Gains that were saved with tabs have an empty cell. They must be refused, and the phase not taken for a gain of 30.
The header is behind a #, or has an empty column before the notes. With --control it is a plain one."""
# Bug: 1694
import sys

from support.lab import START, Lab, ok, tl

HEADERS = ["#\tantenna\tchannel\tgain\tphase", "# antenna channel gain phase", "antenna\tchannel\tgain\tphase\t\tnotes"]

with Lab() as c:
    def graph(text):
        (c.root / "gains").write_text(text)
        return tl("correlator", "--start", START, "--inputs", 2, "--gains", c.root / "gains")

    wrong = ok(graph("ant0 5 30\nant1 5 1 30\n"), "correlator")
    moved = [header for header in (["antenna\tchannel\tgain\tphase"] if "--control" in sys.argv else HEADERS)
             if graph(header + "\nant0\t5\t\t30\nant1\t5\t1\t30\n").stdout == wrong]
    print("the phase becomes the gain under", moved)
    sys.exit(int(bool(moved)))
