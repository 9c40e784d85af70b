#!/usr/bin/python3
"""docs/correlator.md: a set is called NAME.partial "until the scan has ended", and the same `ms` may be given again.

A run is interrupted in its second scan, and `ms` reads its folder. That scan's set gets its final name. Once the run
has been resumed, the same `ms` refuses, and writes no later scan. With --control `ms` is given only at the end."""
# Bug: 1501
import signal
import sys

from support.lab import START, Lab, need, ok, said, tl, until

with Lab() as c:
    (c.root / "scans").write_text("+0 one 200 -40\n+1 two 201 -40\n+60 three 202 -40\n")
    c.graph.write_bytes(ok(tl("correlator", "--site=-30.711,21.4439,1050", "--start", START, "--inputs", 2,
                              "--bandwidth", 64000, "--channels", 8, "--integration", 496, "--simulate",
                              "--schedule", c.root / "scans"), "correlator"))
    run = c.run("--rounds", 32000)
    need(until(lambda: c.saved() > 2000), "the second scan did not begin")
    run.send_signal(signal.SIGINT)
    run.wait(60)
    need(c.saved() < 29000, "the second scan is over")
    command = "ms", "--to", c.root / "night-{scan}.ms"
    if "--control" not in sys.argv:
        ok(c(*command), "ms")
    early = sorted(path.name for path in c.root.glob("night-*"))
    need(c.run("--rounds", 32000, "--rate", "max", wait=False).wait(90) == 0, "it was not resumed")
    again = c(*command)
    late = sorted(path.name for path in c.root.glob("night-*"))
    print(f"in the second scan: {early}\nat the end: {late}, exit {again.returncode}: {said(again)}")
    sys.exit(int("night-2.ms" in early or "night-3.ms" not in late))
