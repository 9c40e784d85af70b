#!/usr/bin/python3
"""`switch` is given the name of a next recording that has since been stopped. It refuses, and changes nothing."""
# Bug: 2909
import time

from support.lab import T, need, status, until
from support.lab.guests import FRAME, GuestLab

with GuestLab() as c:
    c.cluster(3)
    graph = c.file("sky", f"rate = 100\ndefaults = {{ frame = {FRAME}, params = {{ start = {int(time.time())} }} }}\n"
                          'node = [{ name = "dish", stage = "input" }]\n')
    c.must("submit", graph, "--machines", 3)
    c.feed_to(100)
    switch = ["switch", "--at", "now", "--next", "sky", "earlier", graph]
    c.start("switch", [T, *switch, *c.at])
    need(until(lambda: "run earlier records" in (c.root / "switch.log").read_text(), 90), "it does not begin")
    c.kill("switch")
    c.must("stop", "--run", "earlier")

    refusal = c(*switch, timeout=60)
    assert refusal.returncode == 2 and b"already a run named earlier" in refusal.stderr, refusal
    assert [status(c, run)["state"] for run in ("sky", "earlier")] == ["running", "done"]
