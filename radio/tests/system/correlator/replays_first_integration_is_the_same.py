#!/usr/bin/env python3
"""A broken promise. docs/correlator.md: "From its first whole integration on, [a replayed span] is what that graph would have given from
round 0."

Not if that integration begins at the checkpoint's cut, as it does whenever the checkpoints' stride is a multiple of the integration, or
within the filter banks' delay after it. Their rings start empty, so its first spectra are flagged, yet the label calls it a sound integration of
the scan. Its sums and weights are true to each other, but they are other bytes than from round 0."""
# Bug: 259
import sys
sys.dont_write_bytecode = True
from support.lab import *

ARRAY, ROUNDS, LENGTH = ("--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--control"), 4000, 24
with Lab() as c:
    design(c.graph, *ARRAY, "--integration", 128); first_slice = design(c.root / "fast.toml", *ARRAY, "--integration", LENGTH, "--delay", 5)
    c.run("--name", "dusk", "--rate", "max", "--checkpoint-every", 600)
    for name in ("ant0", "ant1"): ok(c("feed", name, input=ok(tl("sky", c.graph, name, "--until", ROUNDS))), "feed")
    need(until(lambda: c.saved() >= ROUNDS), "not saved"); found = {}
    for run, first in (("whole", 0), ("span", 2420)):
        ok(c("replay", "--run", "dusk", "--name", run, "--graph", c.root / "fast.toml", "--from", first, "--to", 3000), "replay")
        found[run] = integrations(ok(c("read", "--run", run, "visibilities", "--from", 2420), "read"), first_slice, LENGTH, 8, 2)
    differing = [n for n, (field, sums) in found["span"].items() if field and (field, sums) != found["whole"][n]]
    for n in differing: print(f"integration {n}: {found['span'][n][1][4, 0, 1]} in the span, and {found['whole'][n][1][4, 0, 1]} from round 0")
    sys.exit(int(bool(differing)))
