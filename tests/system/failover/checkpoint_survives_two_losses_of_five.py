#!/usr/bin/env python3
"""Among five machines, acknowledged input survives the loss of any two; a machine that is away costs only time; a checkpoint that stands in for trimmed input survives what the input would have.

A feed is acknowledged on all five machines, ahead of its graph, in a run with `--retain`. Three machines are switched off. The other two decode the input, compute on, save each checkpoint
on their two disks, and trim the input before it. Both disks are then lost. The three return, with every shard, and are told to delete them. No checkpoint is left and the input before it is trimmed,
so the run never computes again, and the acknowledged input that it had not yet used never gives any output. With `three-up` one more machine stays on, and the run goes on.
With `full` the three stay up, and other files have filled their disks; with `two-full` only two are full. It needs `unshare`, and mounts small file systems of its own.

Nothing is fed while only two are up, so this is not bug 760. copies_wanted and CutKeeper::update (coordinator/checkpoints/cut_keeper.cpp) take two disks for enough whenever only two machines take work, or have room."""
# Bug: 900
# Cases: three-up, full, two-full
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
N, FIRST, SECOND, KEPT = 24000, 2000, 20000, 500
data = os.urandom(N * F); case = "".join(sys.argv[1:]); is_full = case.endswith("full")
with Lab() as c:
    def submit(rounds): return c("submit", c.graph, "--retain", KEPT, "--rounds", rounds)
    def done(rounds): return (x := c.status()) and x["outputs"] and x["outputs"][0]["saved"] >= rounds and x["state"] == "done"
    def up(count): need(until(lambda: (x := c.status()) and sum(m["up"] for m in x["machines"]) == count, 60), f"{count} machines")
    c.graph.write_text(GRAPH.replace("seed = 1", "seed = 1, pages = 256"))
    lost, away = ["m0", "m1"], ["m2", "m3", "m4"][case in ("three-up", "two-full"):]; disks = [c.root / m for m in away if is_full]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        c.cluster(5); up(5); need(submit(FIRST).returncode == 0, "submit")
        feed(c, data, 0); need(until(lambda: done(FIRST), 60), "no output"); need(until(c.healthy, 60), "not clean")
        need(c("stop").returncode == 0, "stop"); time.sleep(4); need(until(c.healthy, 60), "not clean")
        [c.start(f"filler{i}", ["sh", "-c", f"while :; do cat /dev/zero >> {disk}/ballast; sleep .02; done"], stderr=sp.DEVNULL) for i, disk in enumerate(disks)]
        need(until(lambda: all(shutil.disk_usage(disk).free < 4096 for disk in disks), 30), "not full")
        if not is_full: power_off(c, away); up(5 - len(away))
        c.start("feed", [T, "feed", *c.at, "dish", "--from", N], stdin=sp.PIPE)  # It sends nothing, but says what it has heard, which lets the feed be trimmed.
        print(said(submit(SECOND))); until(lambda: done(SECOND), 40); c.kill("feed"); c("stop"); time.sleep(4)
        need(x := until(c.status), "status"); print(f"{x['outputs'][0]['saved']} rounds are saved, and the feed is trimmed to {x['inputs'][0]['first']} of {x['inputs'][0]['acked']}")
        power_off(c, lost)
        for m in lost: shutil.rmtree(c.root / m)
        for i, disk in enumerate(disks): c.kill(f"filler{i}"); (disk / "ballast").unlink()
        for m in c.machines: m in c.procs or c.start(m)
        up(5); until(lambda: submit(N).returncode == 0, 60); ends = until(lambda: done(N), 150); x = c.status()
        print("the run", "ends" if ends else "is stuck", x and (x["outputs"][0]["saved"], x["problems"]))
        sys.exit(int(not ends))
    finally:
        power_off(c)
        for disk in disks: sp.run(["umount", "-l", disk])
