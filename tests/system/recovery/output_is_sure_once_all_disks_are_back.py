#!/usr/bin/env python3
"""docs/promises.md: while two disks are missing after `recover`, "a plain `read` of an output exits 1 until they are back or forgotten", and the doubt about an
output with no feed and no last round "lasts until all its machines are back".

A run with no feed and no last round loses etcd, and is recovered while two of five machines are still booting. They come back with their disks intact. From
then on every plain `read` of the output fails, status is never clean and `drain` never returns, though no disk is missing.
A `stop` does not end that. Only `seal --output --accept-loss` does."""
# Bug: 131
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 7 }'))
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: c.saved() >= 4000 and c.healthy()), "not saved")
    late = c.status()["outputs"][0]["machines"][:2]; shown = c.saved(); power_off(c); shutil.rmtree(c.root / "etcd")
    for name in ["etcd", *c.machines]:
        if name not in late: c.start(name)
    need(c("recover", "--machines", 3).returncode == 0, "recover"); until(lambda: c.saved() > shown + 4000, 10)
    for m in late: c.start(m)
    need(until(lambda: (x := c.status()) and all(m["up"] for m in x["machines"])), "not back")
    clean = until(c.healthy, 30); r = c("read", "out", timeout=30)
    print(f"all five are back; saved {c.saved()} (was {shown}); problems: {c.status()['problems']}\nread: rc={r.returncode} {said(r)}")
    if not clean:
        d = c("drain", "m0", timeout=15); print(f"drain: rc={d.returncode} {d.stdout.decode().strip()} {said(d)}")
        c("stop"); time.sleep(3); s = c("read", "out", timeout=30); print(f"after stop: read rc={s.returncode} {said(s)}")
        c("seal", "--output", "out", "--accept-loss"); print("after seal --accept-loss: read rc =", c("read", "out", timeout=30).returncode)
    sys.exit(int(not clean or r.returncode != 0))
