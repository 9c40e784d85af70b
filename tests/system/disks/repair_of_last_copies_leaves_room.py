#!/usr/bin/env python3
"""The graph runs while two machines are up. A failure may cost time and no more.

584 again: two of five machines have failed, and the others make whole copies of the coded input that is waiting. Then a third is silent for a moment, so those become last
copies, whose repair took every byte. The output had no room, nothing more was trimmed, and so the copies were never finished either.
It needs `unshare`, and mounts small file systems of its own."""
# Bug: 966
import sys
sys.dont_write_bytecode = True
from support.lab import *
from support.lab.small_disks import unpackable

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, N = 4096, 200000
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
        time.sleep(2); third = x["inputs"][0]["machines"][1]
        c.sig(third, signal.SIGSTOP); time.sleep(4); c.sig(third, signal.SIGCONT)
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
