#!/usr/bin/env python3
"""A stopped run resumes; the graph runs while two machines are up; among five, any two may be lost.

584 again, if the run is stopped for a few seconds after the two machines have failed. While it is stopped, the three others make whole copies of the coded input that is
waiting, until their disks have nothing left. `submit` then never returns, and nothing is saved or trimmed any more. With `no-stop` the run finishes.
It needs `unshare`, and mounts small file systems of its own.

Repairer::step (log/repairer.cpp) keeps no room in a run that has ended, though such a run may be resumed, and other runs share its disks."""
# Bug: 814
# Cases: no-stop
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
        need(x["inputs"][0]["first"] > 0 or until(lambda: c.status()["inputs"][0]["first"] > 0), "nothing was trimmed")
        power_off(c, x["inputs"][0]["machines"][-2:])
        if case != ["no-stop"]:
            need(c("stop").returncode == 0, "stop"); until(lambda: min(free()) < 1, 25); time.sleep(3); print("stopped; free MiB", free())
            r = c("submit", c.graph, "--rounds", N, "--retain", 1000, timeout=30); print("submit:", r.returncode, said(r))
            if c.procs["feed"].poll() is not None:
                at = until(c.status)["inputs"][0]["acked"]; rest = unpackable((N - at) * B)
                c.start("feed", [T, "feed", *c.at, "dish", "--from", at], stdin=rest)
        last, since, end = None, time.time(), time.time() + 80
        while time.time() < min(since + 30, end):
            time.sleep(1); x = c.status() or x
            if x["state"] == "done": break
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: acked {x['inputs'][0]['acked']}, saved {x['outputs'][0]['saved']} of {N}, unchanged for {time.time() - since:.0f} s;",
              f"free MiB {free()}; problems: {x['problems']}")
        sys.exit(int(time.time() - since >= 30))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
