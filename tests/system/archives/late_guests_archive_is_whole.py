#!/usr/bin/env python3
"""A late guest's archive has all of its rounds. Its import has the same ones, and can be audited and exported."""
# Bug: 1444
# Cases: FROM=3
import os
import sys

from support.lab import Lab, feed, need, ok, said, status, tl, until

GRAPH = """name = "g"
rate = 1000
defaults = { frame = 64 }
node = [{ name = "dish", stage = "input" }, { name = "a", stage = "mix", params = { seed = 1 } },
        { name = "sum", stage = "mix", params = { seed = 2 } }]
link = [{ from = "dish", to = "a", delay = 30, bound = 60 }, { from = "a", to = "sum", delay = 20, bound = 25 },
        { from = "dish", to = "sum", delay = 5, bound = 64 }]
output = [{ name = "out", from = "sum" }]
"""
first = int(os.environ.get("FROM", 1200))


def must(done):
    if done.returncode != 0:
        sys.exit(f"{done.args[1:]}: {said(done)}")
    return done.stdout


with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(GRAPH)
    c.cluster(3)
    ok(c("submit", c.graph, "--name", "sky", "--rate", "max"), "submit")
    feed(c, os.urandom(3000 * 64), 0)
    ok(c("submit", c.graph, "--name", "late", "--feeds-of", "sky", "--checkpoint-every", 1000, "--rate", "max",
         "--from", first, "--to", 2500), "guest")
    need(until(lambda: (x := status(c, "late")) and x["state"] == "done"), "not done")
    saved = ok(c("read", "out", "--run", "late"), "read")
    for source, name in ("late", "copy"), ("copy", "again"):
        must(c("export", c.root / name, "--run", source, *["--quick"] * (name == "again")))
        must(tl("audit", c.root / name, "--from", first))
        must(c("import", c.root / name, "--name", name))
        if must(c("read", "out", "--run", name)) != saved:
            sys.exit(f"run {name} has other rounds than the guest")
        must(c("audit", "--run", name, "--from", first))
