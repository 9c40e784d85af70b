#!/usr/bin/env python3
"""docs/sizing.md: with `--retain`, old rounds are deleted, so a run needs only so much room. docs/alerts.md, for full disks: "submit the graph again with `--retain`".

964, with a state of 4 MiB. Nothing fails, and nobody else writes to the disks. The graph races to catch up, the disks fill, and with `--retain 1000` the run stands for good.
It has `--retain` all along, and stands in about one run in three. With `late` it gets `--retain` once the disks are full.
With `small` the state is 1 MiB, and it finishes. It needs `unshare`, and mounts small file systems of its own.

The checkpoints that are kept for audits (StretchStore, the .rec files) are written for every stretch that the graph has passed, also far beyond the saved output, and hold tens
of MiB on two disks. They take whatever a trim frees, and the checkpoint that would let the next trim go ahead does not fit what is set aside."""
# Bug: 911
# Cases: late
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
B, N, PAGES, RETAIN = 4096, 100000, 256 if "small" in sys.argv else 1024, ["--retain", 1000]
with Lab() as c:
    c.graph.write_text(GRAPH.replace("seed = 1 }", f"seed = 1, pages = {PAGES} }}").replace(f"frame = {F}", f"frame = {B}") + '[[output]]\nname = "other"\nfrom = "sum"\n')
    def submit(rate, *options): r = c("submit", c.graph, "--rounds", N, "--rate", rate, *options); need(r.returncode == 0, r.stderr)
    disks = [c.root / f"m{i}" for i in range(3)]
    def free(): return [shutil.disk_usage(d).free >> 20 for d in disks]
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        with open(c.root / "recording", "wb") as f: f.truncate(N * B)
        c.cluster(3); submit(20, "--machines", 3, *RETAIN * ("late" not in sys.argv))
        c.start("feed", [T, "feed", *c.at, "dish"], stdin=open(c.root / "recording", "rb"))
        need(until(lambda: (x := c.status()) and "waits for the graph" in str(x["problems"]), 90), "the feed was not held back")
        if "late" in sys.argv: submit(10000); need(until(lambda: sorted(free())[1] < 1, 90), "the disks did not fill")
        submit(10000, *RETAIN)
        last, since, x = None, time.time(), None
        while time.time() < since + 40 and not (x and x["state"] == "done"):
            time.sleep(1); need(x := until(c.status), "status")
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: acked {x['inputs'][0]['acked']}, saved {last} of {N}, checkpoint {x['checkpoint']}; free MiB {free()}; MiB of kept checkpoints {[bytes_in(d.rglob('*.rec')) >> 20 for d in disks]}")
        sys.exit(int(x["state"] != "done"))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
