#!/usr/bin/env python3
"""A run with `--retain` does not fill its disks: "some of that is kept for checkpoints, and with `--retain` for outputs" (docs/promises.md), and a stall ends with its cause.

Two runs with `--retain` share three disks, and there is no fault. `a` plays a recording, which runs far ahead of its graph, and has a small output. `b` is started a little
later, and has a large output. a's feed has taken the room that b's output needs, so the disks fill, and neither run ever moves again. With `paced`, a's recording
is sent no faster than its rate, and both finish, so they do fit. It needs `unshare`, and mounts small file systems of its own.

coordinator/runs/feed_limits.cpp keeps room only for the outputs and checkpoints of the feed's own run. The share of 589 only slows the approach to that limit."""
# Bug: 750
# Cases: paced
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, N, RATE = 4096, 200000, 4000
with Lab() as c:
    disks = [c.root / f"m{i}" for i in range(3)]; graph = GRAPH.replace(f"frame = {F}", f"frame = {B}")
    def free(): return [shutil.disk_usage(d).free >> 20 for d in disks]
    def send(pipe, paced):
        with contextlib.suppress(OSError), pipe:
            for _ in range(N // 1000): pipe.write(bytes(1000 * B)); pipe.flush(); time.sleep(paced * 1000 / RATE)
    def begin(name, text, retain, paced):
        c.graph.write_text(text); r = c("submit", c.graph, "--name", name, "--machines", 3, "--retain", retain, "--rounds", N, "--rate", RATE); need(r.returncode == 0, said(r))
        threading.Thread(target=send, args=(c.start(f"feed-{name}", [T, "feed", *c.at, "--run", name, "dish"], stdin=sp.PIPE).stdin, paced), daemon=True).start()
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=700m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        c.cluster(3); begin("a", graph + "frame = 256\n", 1000, "paced" in sys.argv)
        until(lambda: max(free()) < 130, 10); begin("b", graph, 20000, True)
        last, since = None, time.time()
        while time.time() < since + 40 and last != [N, N]:
            time.sleep(1); both = [status(c, name) for name in "ab"]
            if all(both) and (saved := [x["outputs"][0]["saved"] for x in both]) != last: last, since = saved, time.time()
        print(f"saved {last} of {N}, unchanged for {time.time() - since:.0f} s; free MiB {free()}; problems: {(c.status() or {}).get('problems')}")
        sys.exit(int(last != [N, N]))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
