#!/usr/bin/env python3
"""Promise 2: saved rounds are never lost, and only you can give them up. `tidelock delete --dir COPY --run old` deletes the run in the ORIGINAL
folder, on all its machines, with exit 0. So `stop --dir COPY` ends the original's live observation, and `audit`, `replay`, `pin` and `import`
are submitted to it. COPY is a backup (cp -a, rsync, a snapshot) that was taken while the original's cluster ran, and that still runs.

Steps: one finished run in a folder; a live run in the same folder; copy the folder; delete the finished run in the copy; read the original."""
# Bug: 233
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 1000
with Lab() as c:
    need(c.run("--name", "old", "--rounds", N, "--synthetic", 1, wait=False).wait(60) == 0, "the first run")
    saved = c("read", "--run", "old", "out").stdout; need(len(saved) == N * F, "read")
    live = c.run("--name", "live"); c("feed", "dish", input=os.urandom(N * F)); need(until(lambda: c.saved() >= N), "not saved"); time.sleep(2)
    for name in ("copy1", "copy2"): sp.run(["cp", "-a", c.dir, c.root / name])

    r = tl("delete", "--dir", c.root / "copy1", "--run", "old", timeout=40); print(f"delete --dir copy1 --run old: exit {r.returncode}", r.stderr.decode())
    time.sleep(2); back = c("read", "--run", "old", "out")
    print(f"the original's run old: exit {back.returncode}, {len(back.stdout) // F} of {N} rounds", back.stderr.decode().strip())
    r = tl("stop", "--dir", c.root / "copy2", "--run", "live", timeout=40); print(f"stop --dir copy2 --run live: exit {r.returncode}", r.stderr.decode())
    time.sleep(2); runs = {run["name"]: run["state"] for run in json.loads(c("runs", "--json").stdout)}; print("the original's runs:", runs)
    sys.exit(int(back.stdout != saved or runs.get("live") != "running"))
