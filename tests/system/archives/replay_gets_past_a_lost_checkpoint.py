#!/usr/bin/env python3
"""docs/audits.md, on `no disk has the checkpoint at round R any more`: "Run the command again. It starts from an earlier one." A replay never
does. The same command fails in the same way for ever, though under another --name it succeeds."""
# Bug: 238
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--rounds", 3000, "--checkpoint-every", 500, "--rate", "max", "--synthetic", 1).returncode == 0, "submit")
    need(until(lambda: (s := c.status()) and s["state"] == "done" and not s["problems"] and s["kept_checkpoints"] >= 5), "not done"); time.sleep(1)
    files = list(c.root.glob("m*/runs/*/stretches/4-*.rec")); need(files, "no records")
    for file in files: file.write_bytes(bytes(file.stat().st_size))  # The checkpoint at round 2000.
    for attempt in (1, 2, 3):
        r = c("replay", "--name", "again", "--from", 2200); print(f"attempt {attempt}: exit {r.returncode}: {r.stderr.decode().splitlines()[-1]}")
        if r.returncode != 0: continue
        same = c("read", "--run", "again", "out", "--from", 2200).stdout == c("read", "--run", "g", "out", "--from", 2200).stdout
        audit = c("audit", "--run", "again"); print("the same bytes:", same, "; its audit:", audit.stdout, audit.stderr)
        sys.exit(int(not same or audit.returncode != 0))
    r = c("replay", "--name", "other", "--from", 2200); print(f"under another name: exit {r.returncode}: {r.stderr.decode().splitlines()[-1]}")
    sys.exit(1)
