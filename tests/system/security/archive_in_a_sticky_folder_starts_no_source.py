#!/usr/bin/env python3
"""SECURITY.md: an archive's sources are not started, and its plugins need a trusted signature.

That holds if it was exported into a group's folder, of mode 3775."""
# Bug: 1216
import os
import sys

from support.cli import build_plugin
from support.lab import GRAPH, Lab, need, said, tl

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    started, archive = c.root / "started", c.root / "archive"
    c.graph.write_text(GRAPH.replace('"input"', f'"input"\nsource = "touch {started}; cat /dev/zero"'))
    need(c.run("--rounds", 200, wait=False).wait(60) == 0 and started.exists(), "run")
    started.unlink()
    archive.mkdir()
    archive.chmod(0o3775)
    need(c("export", archive).returncode == 0, "export")

    c.graph = archive / "graph.toml"
    again = tl("run", c.graph, "--dir", c.root / "again", "--rounds", 200, timeout=5)
    print("the source was started:", started.exists(), said(again))

    build_plugin(archive / "planted.so")
    c.graph.write_text('plugins = ["planted.so"]\n' + GRAPH)
    checked = tl("check", c.graph)
    print("with an unsigned plugin, check exits", checked.returncode, said(checked))
    sys.exit(int(started.exists() or checked.returncode != 2))
