#!/usr/bin/env python3
"""A hang, which the fix of 251 misses. docs/correlator.md: with --flag-silent "the cluster instead logs flagged frames for an antenna that has been silent for that long".

Three recordings are given to `feed`, with --retain, on disks that are smaller than they are. So the feeds wait for the graph, as they should. One recording is short.
The graph stalls there, the other two feeds wait for it, and the attendant, which then hears nobody, never flags the third. With DISK=3000m all fits, and the run ends.
It needs `unshare`, and mounts small file systems of its own.

Cause: ClusterFeeds::report (radio/cli/cluster_feeds.cpp) counts a feed as held back only at a source's cap, and not at the limit of coordinator/runs/feed_limits.cpp."""
# Bug: 734
# Cores: 4
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
SIZE, N, SHORT, SILENT = 4096, 60000, 2000, 8
with Lab() as c:
    design(c.graph, "--inputs", 3, "--radius", 20, "--flag-silent", SILENT); disks = [c.root / f"m{i}" for i in range(3)]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=" + os.environ.get("DISK", "400m"), "disk", disk]).returncode == 0, "mount")
    try:
        c.cluster(3); ok(c("submit", c.graph, "--machines", 3, "--retain", 1000, "--rounds", N), "submit")
        for name, rounds in ("ant0", N), ("ant1", N), ("ant2", SHORT):
            with open(c.root / name, "wb") as f: f.truncate(rounds * SIZE)
            c.start(name, [T, "feed", *c.at, name], stdin=open(c.root / name, "rb"))
        need(until(lambda: feed_status(c, "ant2")["acked"] >= SHORT), "nothing was fed")
        done = until(lambda: time.sleep(.5) or c.saved() >= N, SILENT + 70); status = c.status()
        print(f"saved {c.saved()} of {N};", {feed["name"]: feed["acked"] for feed in status["inputs"]}, status["problems"])
        sys.exit(int(not done))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
