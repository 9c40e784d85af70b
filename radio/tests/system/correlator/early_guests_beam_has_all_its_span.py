#!/usr/bin/python3
"""A guest that is given a span in UTC has all of it in its beam, also if it begins 0.05 s after round 0, and its
integrations last 2 s, or in `short` less than the filters take to settle. It has no earlier integration, and its
archive must audit. A run that is like it has them all. With --control it begins at 0.5 s."""
# Bug: 2066
# Cases: short
import sys

import numpy as np

from support.lab import START, Lab, design, integrations, ok, tl

LENGTH = 64 if "short" in sys.argv else 2000
SPAN = ["--from", START + (".5" if "--control" in sys.argv else ".05"), "--to", START[:-1] + "3"]
samples = np.rint(np.random.default_rng(1).normal(size=(6500 * 256, 2)) * 8).astype(np.int8).tobytes()

with Lab() as c:
    def beam(*options):
        return ok(c("beam", "b", "--follow", *options), "beam").partition(b"HEADER_END")[2]

    def labelled(run):
        output = ok(c("read", "--run", run, "visibilities", "--follow", "--to", first + 2 * LENGTH), "read")
        return [n for n, (field, _) in integrations(output, first, LENGTH, 16, 2).items() if field]

    first = design(c.graph, "--inputs", 2, "--radius", 0.001, "--bandwidth", 256000, "--channels", 16,
                   "--integration", LENGTH, "--flag-kurtosis", 4, "--spare-delay", 19456, "--beam", "b:200,-40")
    c.run("--name", "sky", "--rate", "max")
    for antenna in "ant0", "ant1":
        ok(c("feed", antenna, input=samples), "feed")
    ok(c("submit", c.graph, "--name", "late", "--feeds-of", "sky", *SPAN), "submit")
    night, guest = beam("--run", "sky", *SPAN), beam("--run", "late")
    print(f"the night's beam has {len(night) // 64} samples in that span, "
          f"and the guest's begins with number {max(night.find(guest[:640]), 0) // 64}")
    ok(c("export", "--run", "late", c.root / "archive"), "export")
    ok(tl("audit", c.root / "archive"), "audit")
    ok(c("submit", "--like", "late", "--name", "whole", "--feeds-of", "sky", "--to", 6200), "submit")
    sys.exit(int(night not in guest or labelled("late") != [1] or labelled("whole") != [0, 1]))
