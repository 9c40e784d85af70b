#!/usr/bin/env python3
"""docs/archive.md: an export that "was asked for all of a run ... names what the archive lacks".
A guest keeps all its output, and its host has trimmed the early input. The archive lacks most of the guest's saved
rounds, and the lines "not in it" leave them out. With --control the host trims nothing."""
# Bug: 1442
import os
import re
import sys

from support.lab import F, Lab, feed, need, status, until

options = ["--rate", 4000, "--checkpoint-every", 500]  # Flat out, it would meet bug 1721.
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.cluster(3)
    need(c("submit", c.graph, "--name", "sky", "--retain", 8000, *options).returncode == 0, "submit")
    need(c("submit", c.graph, "--name", "guest", "--feeds-of", "sky", "--to", 8000, *options).returncode == 0, "guest")
    feed(c, os.urandom(8000 * F), 0, "--run", "sky")
    need(until(lambda: c.saved() >= 8000), "not saved")
    if "--control" not in sys.argv:
        feed(c, os.urandom(5000 * F), 8000, "--run", "sky")
        trimmed = until(lambda: (x := status(c, "guest")) and x["inputs"][0]["first"] == 5000)
        need(trimmed, ("not trimmed", status(c, "sky"), status(c, "guest")))
    export = c("export", c.root / "archive", "--run", "guest")
    text = export.stderr.decode()
    print(f"export: exit {export.returncode}\n{text}")
    need(len(c("read", "out", "--run", "guest").stdout) == 8000 * F, "the guest lacks rounds")
    need(export.returncode == 0, "export")
    first = int(re.search(r"rounds (\d+) up to \d+ are in", text)[1])
    sys.exit(0 if first == 0 or re.search(rf"not in it: .*\b0 up to {first}\b", text) else 1)
