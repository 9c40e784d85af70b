#!/usr/bin/env python3
"""docs/promises.md: "When a copy is lost or damaged another is made", also for a run that has ended; and a drain ends once others have all that the machine had.

A run with --retain has been stopped. Its output is on three machines of four; the fourth has only 50 MiB free. One holder is drained, and the fourth is chosen for the new copy.
It never fetches it, and is never replaced, though the copy is small and a fifth machine joins with an empty disk. The drain never ends, and status is never clean.
With `lost` the holder is lost and forgotten instead. With `roomy` the fourth has 200 MiB free, and all ends at once. It needs `unshare`, and mounts small file systems of its own.

Since the fix of 584, Repairer::step (log/repairer.cpp) rests while a trimmed log's disk has under 64 MiB free. No write fails, so Survey still counts the machine as fetching."""
# Bug: 704
# Cases: lost
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
case = (sys.argv[1:] or [""])[0]
with Lab() as c:
    small = c.root / "m3"; small.mkdir()
    need(sp.run(["mount", "-t", "tmpfs", "-o", f"size={200 if case == 'roomy' else 50}m,mode=700", "disk", small]).returncode == 0, "mount")
    try:
        c.cluster(3); r = c("submit", c.graph, "--machines", 3, "--synthetic", 1, "--retain", 2000); need(r.returncode == 0, r.stderr)
        need(until(lambda: (x := c.healthy()) and x["outputs"][0]["first"] > 0 and x["inputs"][0]["first"] > 0, 60), "nothing was trimmed")
        need(c("stop").returncode == 0, "stop"); c.agent("m3")
        need(until(lambda: (x := c.healthy()) and len(x["machines"]) == 4, 60), "not clean"); time.sleep(3)
        if case == "lost": c.kill("m2"); need(until(lambda: c("forget", "m2").returncode == 0), "forget")
        else: drain = c.start("drain", [T, "drain", *c.at, "m2"])
        time.sleep(3); c.agent("m4")
        ended = until(lambda: time.sleep(.5) or ((case == "lost" or drain.poll() == 0) and c.healthy()), 60)
        print("mended" if ended else "not mended after 60 s", "; problems:", (c.status() or {}).get("problems"), "; files of logs:",
              {f"m{i}": len(list((c.root / f"m{i}").glob("runs/*/logs/*"))) for i in range(5)}, "" if case == "lost" else f"; drain: {drain.poll()}")
        sys.exit(int(not ended))
    finally:
        for name in list(c.procs): c.kill(name)
        sp.run(["umount", "-l", small])
