#!/usr/bin/python3
"""A steady carrier is flagged throughout the night's beam. That of a late guest, as `beam` gives it by default, must
not begin with a burst of it. With --control `beam` is given the guest's own --from."""
# Bug: 1638
import sys

import numpy as np

from support.lab import START, Lab, design, ok

ROUNDS, TIME = 2000, START + ".9"
noise = np.random.default_rng(1).normal(size=(ROUNDS * 256, 2)) * 8

with Lab() as c:
    def brightest(*options):
        file = ok(c("beam", "b", "--follow", *options), "beam")
        return np.frombuffer(file[file.index(b"HEADER_END") + 10:], np.float32).max()

    design(c.graph, "--inputs", 2, "--radius", 0.001, "--bandwidth", 256000, "--channels", 16, "--integration", 64,
           "--flag-kurtosis", 4, "--spare-delay", 19456, "--beam", "b:200,-40")
    c.run("--name", "sky", "--rate", "max")
    for antenna in "ant0", "ant1":
        ok(c("feed", antenna, input=np.rint(noise + [12, 0]).astype(np.int8).tobytes()), "feed")
    ok(c("submit", c.graph, "--name", "late", "--feeds-of", "sky", "--from", TIME, "--to", 1500), "submit")
    night = brightest("--run", "sky", "--from", 300, "--to", 1800)
    guest = brightest("--run", "late", *["--from", TIME] * ("--control" in sys.argv))
    print(f"the brightest value is {night:.1f} on the night, and {guest:.1f} in the guest")
    sys.exit(int(guest > night))
