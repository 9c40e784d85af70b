#!/usr/bin/env python3
"""A confirmed order that is lost. docs/correlator.md: "An order is confirmed once it is logged, with the round from which it holds."

The guide also says that a filter bank remembers 8,192 corrections that are still to come, but nothing enforces that. Here 8,192 lines of
gains wait for a later round, as do two bandpasses of 4,096 channels. Then `correct ant1 from=R gain=0` is confirmed "from round R", with
exit 0, and never takes effect: the antenna that sends rubbish keeps its full weight. Nothing says so, in `operate`, `status` or any log."""
# Bug: 258
import sys
sys.dont_write_bytecode = True
from support.lab import *

ROUNDS = 14000
with Lab() as c:
    first_slice = design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--control"); c.run("--rate", "max")
    (c.root / "orders").write_text("".join(f"correct ant1 from=12000 channels={line % 8} gain=1 phase={line % 90}\n" for line in range(8192)))
    done = c("operate", "--orders", c.root / "orders", input=b"correct ant1 from=13000 gain=0\n")
    for name in ("ant0", "ant1"): ok(c("feed", name, input=ok(tl("sky", c.graph, name, "--until", ROUNDS))), "feed")
    need(until(lambda: c.saved() >= ROUNDS), "not saved")
    weight = list(integrations(ok(c("read", "visibilities", "--from", 13500), "read"), first_slice, 128, 8, 2).values())[-1][1][4, 1, 1][1]
    confirmed = b"ant1 is corrected from round 13000\n" in done.stdout
    print(f"operate exited {done.returncode} and said {(done.stdout + done.stderr)[-200:]!r}; after round 13500 ant1 has a weight of {weight}")
    sys.exit(int(not confirmed or weight > 0))
