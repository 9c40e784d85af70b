#!/usr/bin/env python3
"""SECURITY.md: `check`, `run`, `ms` and the like "start none of an archive's [sources], and take its plugins only under a trusted signature [...] Audit it first."
docs/archive.md: "nothing of it is loaded until its signature has been checked against a key that you trust."

A sound archive, signed by a trusted key, passes through the hands of somebody who has no key, and who adds one file: code/smooth.so. The audit says
`identical`. Then `check ARCHIVE/code/graph.toml`, which is the signed graph, runs that file. From inside code/, `run graph.toml` also starts the sources."""
# Bug: 212
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config"); archive = c.root / "archive"; planted, sourced = c.root / "planted code ran", c.root / "source-ran"
    plugin(c.root / "smooth.so"); c.graph.write_text(PLUGIN_GRAPH % f'source = "touch {sourced}; cat /dev/zero"\n')
    need(tl("run", c.graph, "--dir", c.root / "night", "--rounds", 100, "--synthetic", 1).returncode == 0 and not sourced.exists(), "run")
    need(tl("export", archive, "--dir", c.root / "night").returncode == 0, "export")

    plugin(archive / "code/smooth.so", f'std::ofstream("{planted}");')
    audit = tl("audit", archive); print("audit:", audit.returncode, audit.stdout)
    check = tl("check", archive / "code/graph.toml"); ran = planted.exists(); print(f"check code/graph.toml: rc={check.returncode}; the planted code ran: {ran}")
    shutil.copy(c.root / "smooth.so", archive / "code/smooth.so")
    c.start("run", [T, "run", "graph.toml", "--dir", c.root / "again", "--rounds", 100], cwd=archive / "code")
    until(lambda: sourced.exists() or c.procs["run"].poll() is not None, 8); print("cd code; run graph.toml: the archive's source ran:", sourced.exists())
    sys.exit(int(ran or sourced.exists()))
