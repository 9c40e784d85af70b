#!/usr/bin/env python3
"""INTERFACE.md: `problems` "is empty only when every saved round of the run, and all that it needs to resume, has its full redundancy".
docs/runs.md: `status` reads a stopped folder directly. It does not: with two of three machines' folders gone, and then with every copy of the
output gone, it still shows "3 of 3 machines up", all rounds saved, and no problem. Nor does it list a pin that was made in the stopped folder
(docs/audits.md: "`status` lists the pins"), though `delete` refuses the run for it."""
# Bug: 235
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    need(c.run("--rounds", 2000, "--synthetic", 1, wait=False).wait(60) == 0, "run")
    need(c("pin", "--from", 100, "--to", 200, "--name", "burst").returncode == 0, "pin")
    pins = [pin["name"] for pin in c.status()["pins"]]; print("pins in status, after `pin --name burst`:", pins)
    bad = pins != ["burst"]
    def look(what):
        s = c.status(); r = c("read", "out")
        print(f"{what}: read exits {r.returncode} with {len(r.stdout) // F} rounds; status:",
              s and f"saved {s['outputs'][0]['saved']}, {sum(m['up'] for m in s['machines'])} machines up, problems {s['problems']}")
        return bool(s and not s["problems"])
    for m in ("m0", "m1"): shutil.rmtree(c.dir / m)
    bad |= look("one copy left")
    logs = [d for d in (c.dir / "m2/runs").glob("*/*") if d.is_dir() and d.name.startswith("log")]; need(logs, "no logs found")
    for d in logs: shutil.rmtree(d)
    bad |= look("no copy left")
    sys.exit(int(bad))
