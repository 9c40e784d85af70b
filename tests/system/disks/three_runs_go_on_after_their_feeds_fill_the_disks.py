#!/usr/bin/env python3
"""A run stalls while most of etcd is down, "and goes on when the cause has gone".

302, with three runs at once that each have `--retain`. While nobody coordinates, each feed may use half of the same free room, so together they fill the disks, and
no run moves again when etcd is back. With `no-fault` all go on. It needs `unshare`, and mounts small file systems of its own.

coordinator/runs/feed_limits.cpp works out each run's limit as if it were alone."""
# Bug: 589
# Cases: no-fault
import sys
sys.dont_write_bytecode = True
from support.lab import *
if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, N, case = 4096, 60000, sys.argv[1:]; names = ["a", "b", "c"]
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {B}") + "frame = 256\n")
    disks = [c.root / f"m{i}" for i in range(3)]
    def free(): return [shutil.disk_usage(d).free >> 20 for d in disks]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        c.cluster(0)
        c.agent("boss", post=["--coordinate-only"]); need(until(lambda: "now coordinates" in (c.root / "boss.log").read_text()), "boss")
        for i in range(3): c.agent(f"m{i}")
        go = threading.Event()
        def send(pipe):
            with contextlib.suppress(OSError), pipe:
                pipe.write(bytes(1000 * B)); pipe.flush(); go.wait()
                for _ in range(N // 1000 - 1): pipe.write(bytes(1000 * B))
        for name in names:
            r = c("submit", c.graph, "--name", name, "--machines", 4, "--retain", 1000, "--rounds", N); need(r.returncode == 0, r.stderr)
            sender = c.start(f"feed-{name}", [T, "feed", *c.at, "--run", name, "dish"], stdin=sp.PIPE)
            threading.Thread(target=send, args=(sender.stdin,), daemon=True).start(); need(until(lambda: c.saved() >= 1000 and c.healthy(), 60), "not saved")
        if case != ["no-fault"]: c.kill("etcd"); c.kill("boss"); c.start("boss")
        go.set(); until(lambda: max(free()) < 1, 15); time.sleep(1); print("free MiB", free())
        if case != ["no-fault"]: c.start("etcd")
        last, since, end = None, time.time(), time.time() + 110
        while time.time() < min(since + 45, end):
            time.sleep(1); all_runs = [status(c, name) for name in names]
            if not all(all_runs): continue
            saved = [x["outputs"][0]["saved"] for x in all_runs]
            if min(saved) >= N: break
            if saved != last: last, since = saved, time.time()
        print(f"saved {last} of {N}, unchanged for {time.time() - since:.0f} s; free MiB {free()}; problems: {(c.status() or {}).get('problems')}")
        sys.exit(int(time.time() - since >= 45))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
