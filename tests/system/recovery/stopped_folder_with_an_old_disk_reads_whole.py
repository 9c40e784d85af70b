#!/usr/bin/env python3
"""Promise 4, which "always holds": without --follow, exit code 0 means that `read` printed all that had been saved. One old disk is within the table.

Two machines. One folder is put back to a snapshot from just before the last frames were acknowledged. `read --dir` on the stopped cluster leaves
those frames out, says nothing and exits 0. The other folder has them, and starting the cluster gives them all."""
# Bug: 124, 1302
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, MORE = 3000, 200; data = os.urandom((N + MORE) * F)
with Lab() as c:
    c.run("--machines", 2, "--rounds", 10**6)
    feed(c, data[:N * F], 0); need(until(lambda: c.saved() >= N and c.healthy()), "not saved"); time.sleep(1)
    copy(c.dir / "m1", c.root / "snapshot")
    print("acked", feed(c, data[N * F:], N)); time.sleep(1)
    pids = [m["pid"] for m in c.status()["machines"]]
    c.sig("run", signal.SIGINT); c.procs["run"].wait(30); need(until(lambda: not any(os.path.exists(f"/proc/{p}") for p in pids)), "still running")
    copy(c.root / "snapshot", c.dir / "m1")
    r = c("read", "--feed", "dish"); print(f"stopped: rc={r.returncode}, {len(r.stdout) // F} rounds, stderr: {said(r)!r}")
    c.run("--machines", 2, "--rounds", 10**6); until(c.healthy)
    again = c("read", "--feed", "dish"); print(f"started again: rc={again.returncode}, {len(again.stdout) // F} rounds")
    c.sig("run", signal.SIGINT); c.procs["run"].wait(30)
    is_named = r.returncode == 1 and r.stdout == data[:N * F] and f"rounds {N} to {N + MORE - 1} of feed dish" in said(r)
    sys.exit(int(not is_named or again.stdout != data))
