#!/usr/bin/env python3
"""The graph runs, and mends failures with no operator, while two machines are up; among five, any two may be lost.

As in 197, a recording that is larger than the disks is fed to a run with `--retain`, on five machines, and stops at its limit. Two machines fail. The three others
make whole copies of the coded input that is waiting, which takes all the room that was kept for outputs and checkpoints. Nothing is saved or trimmed any more, and
the copies are never finished. With `one` a single machine fails, and the run finishes. It needs `unshare`, and mounts small file systems of its own.

coordinator/runs/feed_limits.cpp counts only the tail's shards, and repair (coordinator/logs/segment_steering.cpp) obeys no limit."""
# Bug: 584
# Cases: one
import sys
sys.dont_write_bytecode = True
from support.lab import *
from support.lab.small_disks import unpackable

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, N, case = 4096, 200000, sys.argv[1:]
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {B}").replace("rate = 2000", "rate = 4000") + "frame = 256\n")
    disks = [c.root / f"m{i}" for i in range(5)]
    def free(): return [shutil.disk_usage(d).free >> 20 for d in disks]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        c.cluster(5); r = c("submit", c.graph, "--machines", 5, "--rounds", N, "--retain", 1000); need(r.returncode == 0, r.stderr)
        need(until(c.healthy, 60), "not healthy")
        c.start("feed", [T, "feed", *c.at, "dish"], stdin=unpackable(N * B))
        need_undisturbed(c, until(lambda: max(free()) < 130, 60), "the feed did not get ahead"); need(x := until(c.status), "status")
        power_off(c, x["inputs"][0]["machines"][-1 if case == ["one"] else -2:])
        last, since, end = None, time.time(), time.time() + 110
        while time.time() < min(since + 40, end):
            time.sleep(1); x = c.status() or x
            if x["state"] == "done": break
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: acked {x['inputs'][0]['acked']}, saved {x['outputs'][0]['saved']} of {N}, unchanged for {time.time() - since:.0f} s;",
              f"free MiB {free()}; problems: {x['problems']}")
        sys.exit(int(time.time() - since >= 40))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
