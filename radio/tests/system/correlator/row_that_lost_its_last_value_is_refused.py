#!/usr/bin/python3
"""A layout was saved with tabs, and the row of antenna `Mark 2` has lost its height, and the tab before that. The 2
should not be taken for its place. With --control the tab is still there."""
# Bug: 1694
# Open: always
import sys

from support.lab import START, Lab, said, tl

with Lab() as c:
    end = "\t\n" if "--control" in sys.argv else "\n"
    (c.root / "layout").write_text("name\teast\tnorth\tup\nLovell\t0\t0\t0\nMark 2\t300\t40" + end)
    done = tl("correlator", "--start", START, "--layout", c.root / "layout")
    print(f"exit {done.returncode}:", said(done))
    sys.exit(int(done.returncode == 0))
