#!/usr/bin/env python3
"""An archive to which a file has been added is refused, even if the file is named as an export's leftovers are."""
# Bug: 1388
import os
import sys

from support.lab import F, Lab, feed, need, ok, said, tl, until

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.run("--rate", "max")
    feed(c, os.urandom(500 * F), 0)
    need(until(lambda: c.saved() >= 500), "not saved")
    ok(c("export", c.root / "archive"), "export")
    ok(tl("audit", c.root / "archive"), "audit")
    (c.root / "archive/checkpoints/000000000000100-0123456789ab").write_text("planted")
    done = tl("audit", c.root / "archive")
    print(said(done))
    sys.exit(int(done.returncode != 2 or b"has been added" not in done.stderr))
