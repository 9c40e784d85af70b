#!/usr/bin/env python3
"""A8: an export that exits 0 can be audited, and is identical.

A late guest has a part with no feed and no output. A span of it is exported, imported, and exported again. That
archive audits as different. With --control the guest begins in round 0.

`silent`: it also follows a feed that no output needs, and that had ended before the guest began."""
# Bug: 1714, 5003
# Cases: silent
import os
import sys

from support.lab import Lab, feed, need, ok, said, status, tl, until

GRAPH = """name = "g"
rate = 1000
defaults = { frame = 8 }
node = [{ name = "dish", stage = "input" }, { name = "sum", stage = "mix", params = { seed = 1 } },
        { name = "hiss", stage = "noise", params = { seed = 2 } }, { name = "b", stage = "mix", params = { seed = 3 } }]
link = [{ from = "dish", to = "sum" }, { from = "hiss", to = "b" }]
output = [{ name = "out", from = "sum" }]
"""
if "silent" in sys.argv:
    GRAPH = GRAPH.replace('node = [', 'node = [{ name = "weather", stage = "input" }, ')

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(GRAPH)
    c.cluster(3)
    ok(c("submit", c.graph, "--name", "sky", "--rounds", 3000), "submit")
    feed(c, os.urandom(3000 * 8), 0)
    ok(c("submit", c.graph, "--name", "late", "--feeds-of", "sky", "--checkpoint-every", 1000, "--to", 3000,
         "--from", 0 if "--control" in sys.argv else 500), "guest")
    need(until(lambda: (x := status(c, "late")) and x["state"] == "done", 60), "not done")
    if "silent" in sys.argv:
        ok(c("export", c.root / "whole", "--run", "late", "--quick"), "export")
        sys.exit(int(tl("audit", c.root / "whole").stdout != b"identical\n"))
    ok(c("export", c.root / "first", "--run", "late", "--from", 1500), "export")
    ok(c("import", c.root / "first", "--name", "copy"), "import")
    ok(c("export", c.root / "second", "--run", "copy", "--quick"), "second export")
    audit = tl("audit", c.root / "second")
    print(audit.stdout.decode(), said(audit))
    sys.exit(int(audit.returncode != 0))
