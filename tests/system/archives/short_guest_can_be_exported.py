#!/usr/bin/env python3
"""docs/guests.md: a guest's archive "has the shared feeds too".
A guest covers one transient, with --from and --to, and audits as identical. Nothing has been trimmed, but an
export of that span exits 1, and says that it has. With --control it begins at round 0."""
# Bug: 1444
import os
import sys

from support.lab import F, Lab, feed, need, said, status, tl, until

first = 0 if "--control" in sys.argv else 4200
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.cluster(3)
    need(c("submit", c.graph, "--name", "sky", "--rate", "max").returncode == 0, "submit")
    feed(c, os.urandom(8000 * F), 0)
    span = ["--from", first, "--to", first + 300]
    guest = c("submit", c.graph, "--name", "burst", "--feeds-of", "sky", "--checkpoint-every", 2000, *span)
    need(guest.returncode == 0, said(guest))
    need(until(lambda: (x := status(c, "burst")) and x["state"] == "done"), "not done")
    need(c("audit", "--run", "burst").returncode == 0, "audit")
    export = c("export", c.root / "archive", "--run", "burst", *span)
    print(f"export: exit {export.returncode}: {said(export)}")
    sys.exit(0 if export.returncode == 0 and tl("audit", c.root / "archive", *span).returncode == 0 else 1)
