#!/usr/bin/env python3
"""A10: an import is a run again, with the same round numbers and bytes.

A guest begins in round 1,100, and has a checkpoint at 1,000, while its longer path still gives zeros. An export with
--from starts there. The import then serves rounds before 1,100, which the guest never had, and which nothing has
compared. With --control the export has no --from."""
# Bug: 1710
import os
import sys

from support.lab import Lab, feed, need, ok, said, status, until

GRAPH = """name = "g"
rate = 1000
defaults = { frame = 8 }
node = [{ name = "dish", stage = "input" }, { name = "sum", stage = "mix", params = { seed = 2 } }]
link = [{ from = "dish", to = "sum", delay = 200, bound = 400 }, { from = "dish", to = "sum", delay = 5, bound = 64 }]
output = [{ name = "out", from = "sum" }]
"""

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(GRAPH)
    c.cluster(3)
    ok(c("submit", c.graph, "--name", "sky", "--rate", "max"), "submit")
    feed(c, os.urandom(3000 * 8), 0)
    ok(c("submit", c.graph, "--name", "late", "--feeds-of", "sky", "--checkpoint-every", 1000, "--from", 1100), "guest")
    need(until(lambda: (x := status(c, "late")) and x["outputs"] and x["outputs"][0]["saved"] >= 3000), "not saved")
    saved = ok(c("read", "out", "--run", "late", "--to", 2500), "read")
    span = [] if "--control" in sys.argv else ["--from", 1500]
    ok(c("export", c.root / "archive", "--run", "late", "--to", 2500, *span), "export")
    imported = c("import", c.root / "archive", "--name", "copy")
    print(said(imported))
    ok(imported, "import")
    copy = ok(c("read", "out", "--run", "copy"), "read")
    print(f"the guest begins in round {2500 - len(saved) // 8}, and its import in {2500 - len(copy) // 8}")
    for done in (c("audit", "--run", "copy"), c("export", c.root / "again", "--run", "copy"),
                 c("import", c.root / "again", "--name", "again")):
        if done.returncode != 0:
            sys.exit(f"{done.args[1:]}: {said(done)}")
    if ok(c("read", "out", "--run", "again"), "read") != copy:
        sys.exit("the import of the import's archive has other rounds")
    sys.exit(int(not saved.endswith(copy) or len(copy) < 1000 * 8))
