#!/usr/bin/env python3
"""Among three machines a log has three copies, and a machine that comes back is given what it has missed.

One of three is away for a moment, so the feed goes on with two. Their disks fill before it is back. It has room, but stays out of the log for as long as they are full,
and what was acknowledged meanwhile has only two copies. It needs `unshare`, and mounts small file systems of its own.

A machine was taken in only by a successor, which full disks cannot write, or by a seal if two machines had room (coordinator/logs/ensembles.cpp)."""
# Bug: 965
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
N = 2000
with Lab() as c:
    disks = [c.root / f"m{i}" for i in range(3)]
    def held(): return bytes_in(log_files(disks[2])) // (F + 8)
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        c.cluster(3); r = c("submit", c.graph, "--machines", 3); need(r.returncode == 0, r.stderr); need(until(c.healthy, 60), "not healthy")
        c.kill("m2"); need(until(lambda: (x := c.status()) and x["inputs"][0]["open"] and "m2" not in x["inputs"][0]["machines"], 60), "no failover")
        feed(c, os.urandom(N * F), 0)
        for disk in disks[:2]:
            with open(disk / "other", "wb", buffering=0) as f, contextlib.suppress(OSError):
                while True: f.write(bytes(1 << 20))
        (c.root / "more").write_bytes(os.urandom(20 * N * F)); c.start("feed", [T, "feed", *c.at, "dish", "--from", N], stdin=open(c.root / "more", "rb"))
        need(until(lambda: (x := c.status()) and all(f"machine {m} is full" in str(x["problems"]) for m in ("m0", "m1")), 60), "the disks did not fill")
        c.start("m2"); ok = until(lambda: held() >= N, 60); need(x := until(c.status), "status")
        print(f"m2 has {held()} of {N} rounds; the feed is on {x['inputs'][0]['machines']}; problems: {x['problems']}")
        sys.exit(int(not ok))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
