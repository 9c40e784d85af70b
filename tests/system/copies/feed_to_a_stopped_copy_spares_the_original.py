#!/usr/bin/env python3
"""docs/runs.md: in a folder whose cluster is not running, "`submit`, `feed` and the rest need `tidelock run` to be running". Given a copy of a
folder, even one taken while it was stopped, they act on the ORIGINAL's cluster if that is running. `feed --dir COPY` prints "acked", exits 0,
and has put its frames into the original's feed, where they can never be changed, so the antenna's own are then refused. The copy has none.
`submit`, `drain`, `forget`, `rebalance` and Python's connect(COPY) take the same path."""
# Bug: 234
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 1000; sky = os.urandom(2 * N * F)
with Lab() as c:
    run = c.run(); c("feed", "dish", input=sky[:N * F]); need(until(lambda: c.saved() >= N), "not saved")
    run.terminate(); run.wait(30)
    shutil.copytree(c.dir, c.root / "copy"); c.run()
    r = tl("feed", "--dir", c.root / "copy", "dish", "--from", N, input=bytes(10 * F), timeout=30)
    print(f"feed --dir copy, where no cluster runs: exit {r.returncode}:", (r.stdout + r.stderr).decode().strip())
    r = c("feed", "dish", "--from", N, input=sky[N * F:])
    print(f"the antenna's own frames, to the original: exit {r.returncode}:", r.stderr.decode().strip())
    sys.exit(int(c("read", "--feed", "dish").stdout != sky))
