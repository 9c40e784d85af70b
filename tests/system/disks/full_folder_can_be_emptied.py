#!/usr/bin/env python3
"""Promise (F9, P2, N5; runs.md: "the disks are filling: export what must last, and `delete`. Never delete files by hand"): a full
disk stalls the run with a reason, it goes on when there is room, and `delete` makes room.

Steps: `tidelock run` has a disk to itself, and fills it, as a run without --retain will. Its etcd, which is on that disk too, dies of it, and
`run` exits 1. `stop --dir` and `delete --dir` then exit 1 with "No space left on device", so no command can give up the run that
has filled the disk. With the argument `room`, the disk is made larger first, and they work."""
# Bug: 533
import sys
sys.dont_write_bytecode = True
from support.lab import *

if "inside" not in sys.argv: os.execvp("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv, "inside"])
with Lab() as c:
    disk = c.root / "disk"; disk.mkdir()
    need(sp.run(["mount", "-t", "tmpfs", "-o", "size=400m", "disk", disk]).returncode == 0, "mount")
    try:
        c.graph.write_text(GRAPH.replace(f"frame = {F}", "frame = 16384")); c.at = ["--dir", disk / "night"]
        run = c.start("run", [T, "run", c.graph, *c.at, "--synthetic", 1, "--rate", 500])
        says_full = lambda: any("full" in problem for problem in (c.status() or {}).get("problems", []))
        need(until(lambda: run.poll() is not None or says_full(), 60), "the disk did not fill")
        until(lambda: run.poll() is not None, 20)
        print("run:", "stalls" if run.poll() is None else f"exits {run.returncode}", (c.root / "run.log").read_text().splitlines()[-1][:90])
        c.sig("run", signal.SIGTERM); run.wait(30)
        if "room" in sys.argv: sp.run(["mount", "-o", "remount,size=900m", disk], check=True)
        for command in ["stop"], ["delete", "--run", "g"]:
            done = c(*command); print(command[0], "exits", done.returncode, done.stderr.decode()[:200])
        sys.exit(int(done.returncode != 0))
    finally:
        c.kill("run"); sp.run(["umount", "-l", disk])
