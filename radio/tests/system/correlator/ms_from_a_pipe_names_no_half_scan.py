#!/usr/bin/python3
"""docs/correlator.md: a scan's set stays NAME.partial "if `ms` began after the scan did".

`read --from`, amid the first scan, is piped to `ms GRAPH`. With --control `ms` reads those rounds from the cluster."""
# Bug: 1932
import sys

from support.lab import START, Lab, need, ok, tl

with Lab() as c:
    (c.root / "night.txt").write_text("+0 one 200 -80\n+2 two 210 -80\n")
    c.graph.write_bytes(ok(tl("correlator", "--start", START, "--inputs", 2, "--bandwidth", 64000, "--channels", 8,
                              "--integration", 128, "--simulate", "--schedule", c.root / "night.txt")))
    need(c.run("--rounds", 2000, "--rate", "max", wait=False).wait(60) == 0, "the run did not end")
    sets = ["--from", 700, "--to", c.root / "night-{scan}.ms"]
    if "--control" in sys.argv:
        ok(c("ms", *sets), "ms")
    else:
        ok(tl("ms", c.graph, *sets, input=ok(c("read", "visibilities", "--from", 700), "read")), "ms")
    print(sorted(path.name for path in c.root.glob("night-*")))
    sys.exit(int((c.root / "night-1.ms").exists()))
