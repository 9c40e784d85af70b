#!/usr/bin/env python3
"""docs/sizing.md, archive.md: what `--retain` has kept can be exported.

A run with `--retain` ends on disks that have no room for its checkpoint. All of its input is there, and the last 1,000 rounds of output and more. None of it can ever
be exported. With `roomy` it can. It needs `unshare`, and mounts small file systems of its own.

RunSteering::trim (coordinator/runs/run_steering.cpp) trims an output past the last checkpoint while its disks are full, and an export needs every log from one checkpoint on."""
# Bug: 817
import sys
from support.lab import *
from support.lab.small_disks import submit_and_then_retain
if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
N, size = 4000, "400m" if "roomy" in sys.argv else "24m"
with Lab() as c:
    c.graph.write_text(GRAPH.replace("seed = 1 }", "seed = 1, pages = 8192 }").replace("rate = 2000", "rate = 200"))
    disks = [c.root / f"m{i}" for i in range(3)]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        c.cluster(3); r = submit_and_then_retain(c, c.graph, "--machines", 3, "--rounds", N, "--retain", 1000); need(r.returncode == 0, r.stderr)
        feed(c, os.urandom(N * F), 0)
        ok = until(lambda: time.sleep(1) or c.status()["state"] == "done", 70); need(ok, "not done"); time.sleep(4); x = c.status()
        print(x["state"], [(l["first"], l.get("saved", l.get("acked"))) for l in x["inputs"] + x["outputs"]], x["problems"])
        r = c("export", c.root / "arch", timeout=30); print("export", r.returncode, r.stdout[-200:], said(r))
        span = c("export", c.root / "span", "--from", N - 1000, "--to", N, timeout=30); print("export of the retained rounds", span.returncode, said(span))
        sys.exit(int(r.returncode != 0))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
