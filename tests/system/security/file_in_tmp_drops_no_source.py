#!/usr/bin/env python3
"""docs/sources.md: a source runs for as long as the run is under way. Anybody could leave a file named manifest.json.sha256 in /tmp. Graphs there were
then taken for an archive's, and none of their sources was started, without a word."""
# Bug: 382
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    (shared := c.root / "tmp").mkdir(); shared.chmod(0o1777); (shared / "manifest.json.sha256").touch(); (shared / "mine").mkdir()
    c.graph = shared / "mine" / "g.toml"; c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "input"\nsource = "head -c 256000 /dev/zero # {from}"'))
    run = c.run("--rounds", 500, wait=False); until(lambda: run.poll() is not None, 60); print("run:", run.poll())
    if run.poll() != 0: sys.exit(1)
    # So an archive must not be such a folder.
    need(c("export", archive := c.root / "archive").returncode == 0 and tl("audit", archive).returncode == 0, "export")
    archive.chmod(0o1777); r = tl("audit", archive); print("audit:", r.returncode, r.stderr)
    sys.exit(int(r.returncode != 2))
