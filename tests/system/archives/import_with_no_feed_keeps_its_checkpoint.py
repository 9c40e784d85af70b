#!/usr/bin/env python3
"""docs/archive.md: an import "can be read, audited, replayed and exported like any run, from its first round on". About every other import of a
short span of a graph with no feed exits 0 with a clean status, and can then not be audited or replayed: "no disk has the checkpoint"."""
# Bug: 243
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 3 }')); c.cluster(3)
    need(c("submit", c.graph, "--rounds", 300, "--rate", "max", "--checkpoint-every", 100).returncode == 0, "submit")
    need(until(lambda: (s := c.status()) and s["state"] == "done" and s["kept_checkpoints"] >= 2), "not done")
    need(c("export", c.root / "archive", "--from", 240).returncode == 0, "export")
    for i in range(15):
        need(c("import", c.root / "archive", "--name", f"back{i}").returncode == 0, "import"); time.sleep(1)
        r = c("audit", "--run", f"back{i}"); problems = json.loads(c("status", "--run", f"back{i}", "--json").stdout)["problems"]
        print(f"import {i}: problems {problems}; audit exits {r.returncode}:", r.stdout.decode().splitlines()[0] if r.stdout else r.stderr.decode().splitlines()[-1])
        if r.returncode != 0: sys.exit(1)
