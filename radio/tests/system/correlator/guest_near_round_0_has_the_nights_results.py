#!/usr/bin/python3
"""A guest begins nearer to round 0 than its filters need to settle. It must have just the night's integrations from
then on, and must resume, audit and export. In `beam` it has a beam too, which must be the night's."""
# Bug: 1633
# Cases: beam
import sys

import numpy as np

from support.lab import START, Lab, design, integrations, ok

LENGTH, END = 64, 900
noise = np.random.default_rng(1)

with Lab() as c:
    def labelled(run):
        output = ok(c("read", "--run", run, "visibilities", "--follow", "--to", END), "read")
        return {n: each for n, each in integrations(output, first, LENGTH, 16, 2).items() if each[0]}

    def beam(run):
        return ok(c("beam", "b", "--run", run, "--follow", "--to", 600), "beam").partition(b"HEADER_END")[2]

    first = design(c.graph, "--inputs", 2, "--bandwidth", 256000, "--channels", 16, "--integration", LENGTH,
                   "--flag-kurtosis", 4, "--spare-delay", 19456,
                   *["--beam", "b:200,-40"] * ("beam" in sys.argv))
    c.run("--name", "sky", "--rate", "max")
    for antenna in "ant0", "ant1":
        ok(c("feed", antenna, input=noise.normal(0, 16, 512 * 1000).astype(np.int8).tobytes()), "feed")
    guest = [c.graph, "--name", "late", "--feeds-of", "sky", "--to", END]
    ok(c("submit", *guest, "--from", START + ".1"), "submit")
    holds = [labelled("late") == {n: each for n, each in labelled("sky").items() if n >= 2}]
    if "beam" in sys.argv:
        holds.append(beam("sky").endswith(beam("late")) and 0 < len(beam("late")) <= len(beam("sky")) * 5 // 6)
    for command in (["submit", *guest], ["submit", *guest, "--from", START + ".1"], ["audit", "--run", "late"],
                    ["export", "--run", "late", c.root / "archive"]):
        ok(c(*command), command[0])
    print(holds)
    sys.exit(int(not all(holds)))
