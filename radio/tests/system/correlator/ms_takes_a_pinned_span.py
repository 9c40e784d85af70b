#!/usr/bin/python3
"""docs/correlator.md: "`ms` takes the output from any round on". docs/audits.md: a pin keeps a span from trimming.

A span of a correlator with --retain is pinned, and the retention passes it. `read` gives it, but `ms --from` exits 2,
and says that it was trimmed. With --control the run has no retention.

Cause: DescribedRun::kept_from (src/linux/cluster/described_run.hpp) goes by `trimmed`, and not by `pinned`."""
# Bug: 1421
import sys

from support.lab import Lab, design, need, ok, said, until

control = "--control" in sys.argv
with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 256000, "--channels", 8, "--integration", 128, "--simulate")
    c.cluster(3)
    ok(c("submit", c.graph), "submit")
    need(until(lambda: c.saved() > 3000), "the run did not begin")
    ok(c("pin", "--from", 1000, "--to", 3000), "pin")
    if not control:
        ok(c("submit", c.graph, "--retain", 2000), "submit --retain")
        need(until(lambda: c.status()["outputs"][0]["first"] > 6000, 60), "nothing was trimmed")
    ok(c("read", "visibilities", "--from", 1000, "--to", 3000), "read")
    done = c("ms", "--from", 1000, "--to", c.root / "burst.ms")
    print(f"ms exits {done.returncode}: {said(done)}")
    sys.exit(int(not (c.root / "burst.ms").exists()))
