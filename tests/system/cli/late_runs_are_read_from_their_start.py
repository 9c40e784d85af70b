#!/usr/bin/python3
"""With no first round, the command and the Python package read a guest, a replay or an import from where it began."""
# Bug: 1267
import importlib
import os
import sys
from pathlib import Path

from support.lab import T
from support.lab.guests import FRAME, GuestLab

with GuestLab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.cluster(3)
    c.record()
    c.feed_to(2000)
    c.follow("core", "--from", 1000, "--to", 2000)
    saved = c.must("read", "--run", "core", "out", "--follow", "--to", 2000)
    c.must("replay", "--run", "core", "--name", "again", "--from", 1500)
    c.must("export", c.root / "archive", "--run", "core")
    c.must("import", c.root / "archive", "--name", "copy")
    printed = {run: c.must("read", "--run", run, "out") for run in ("core", "again", "copy")}
    assert printed["again"] == saved[500 * FRAME:] and printed["copy"] and saved.endswith(printed["copy"])

    package = Path(T).parent / "python"
    if not (package / "tidelock").is_dir():
        sys.exit(77)
    sys.path.insert(0, str(package))
    cluster = importlib.import_module("tidelock").connect(etcd=c.url, key=c.root / "key")
    for run, expected in printed.items():
        assert cluster.read("out", run=run).tobytes() == expected
        assert next(cluster.follow("out", run=run))[0] == 2000 - len(expected) // FRAME
