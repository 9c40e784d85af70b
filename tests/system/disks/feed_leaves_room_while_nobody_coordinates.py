#!/usr/bin/env python3
"""A run stalls while most of etcd is down, "and goes on when the cause has gone"; a failure may cost time and no more.

As in 197, a recording that is larger than the disks is fed to a run with `--retain`. etcd goes down, and then the coordinator's agent is restarted. Nobody renews the
feed's limit, which lapses after five seconds (log/head.cpp), and the feed fills the disks. When etcd is back no output and no checkpoint can be saved, so nothing
can be trimmed, for good. With `no-fault` the run finishes. It needs `unshare`, and mounts small file systems of its own."""
# Bug: 302
# Cases: no-fault
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, N, case = 4096, 150000, sys.argv[1:]
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {B}").replace("rate = 2000", "rate = 4000") + "frame = 256\n")
    disks = [c.root / f"m{i}" for i in range(3)]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        with open(c.root / "recording", "wb") as f: f.truncate(N * B)
        c.cluster(0)
        c.agent("boss", post=["--coordinate-only"]); need(until(lambda: "now coordinates" in (c.root / "boss.log").read_text()), "boss")
        for i in range(3): c.agent(f"m{i}")
        r = c("submit", c.graph, "--machines", 4, "--retain", 1000, "--rounds", N); need(r.returncode == 0, r.stderr)
        need(until(c.healthy, 60), "not healthy")
        c.start("feed", [T, "feed", *c.at, "dish"], stdin=open(c.root / "recording", "rb"))
        need(until(lambda: c.saved() > 4000, 60), "not saved"); need(x := until(c.status), "status")
        if case != ["no-fault"]:
            c.kill("etcd")
            if case != ["etcd-only"]: c.kill(x["coordinator"]); c.start(x["coordinator"])
            until(lambda: all(shutil.disk_usage(d).free < 1 << 20 for d in disks), 15); time.sleep(1)
            print(f"coordinator {x['coordinator']}; free KiB {[shutil.disk_usage(d).free >> 10 for d in disks]}"); c.start("etcd")
        last, since, end = None, time.time(), time.time() + 110
        while time.time() < min(since + 45, end):
            time.sleep(1); x = c.status() or x
            if x["state"] == "done": break
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: acked {x['inputs'][0]['acked']}, saved {x['outputs'][0]['saved']} of {N}, unchanged for {time.time() - since:.0f} s;",
              f"free KiB {[shutil.disk_usage(d).free >> 10 for d in disks]}; problems: {x['problems']}")
        sys.exit(int(time.time() - since >= 45))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
