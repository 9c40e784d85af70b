#!/usr/bin/env python3
"""docs/sizing.md, archive.md: what `--retain` has kept can be exported.

817, with an output of more than a file's worth. Something else takes room on the disks, so that the next checkpoint does not fit. The run is done, with all input since its last
checkpoint, and the last rounds of output. Even when there is room again, none of it can be exported. With `roomy` it can. It needs `unshare`, and mounts file systems of its own.

RunSteering::trim (coordinator/runs/run_steering.cpp) trims such an output past the last checkpoint, and an export needs every log from one checkpoint on."""
# Bug: 940
import sys
sys.dont_write_bytecode = True
from support.lab import *
if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
MORE = 7500; data = os.urandom(30000 * F)
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(GRAPH.replace("seed = 1 }", "seed = 1, pages = 32768 }").replace("rate = 2000", "rate = 300") + "frame = 16384\n")
    disks = [c.root / f"m{i}" for i in range(3)]
    def resize(disk, size): need(sp.run(["mount", "-o", f"remount,size={size}", disk]).returncode == 0, "remount")
    def show(): need(x := until(c.status), "status"); print(x["state"], [(l["first"], l.get("saved", l.get("acked"))) for l in x["inputs"] + x["outputs"]], x["problems"], [shutil.disk_usage(d).used >> 20 for d in disks])
    for disk in disks: disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        c.cluster(3); r = c("submit", c.graph, "--machines", 3, "--retain", 200); need(r.returncode == 0, r.stderr)
        for EARLY in range(500, 20000, 500):
            feed(c, data[(EARLY - 500) * F:EARLY * F], EARLY - 500); need(until(lambda: c.saved() >= EARLY, 60), "not saved")
            if until(c.status)["inputs"][0]["first"] > 0: break
        N = EARLY + MORE; need(c("submit", c.graph, "--rounds", N, "--retain", 200).returncode == 0, "submit"); time.sleep(5)
        until(lambda: all(shutil.disk_usage(disk).used < 175 << 20 for disk in disks)); show()  # An earlier checkpoint would leave its room to the next.
        for disk in disks * ("roomy" not in sys.argv):  # Room for a file of the output, but not for a checkpoint of 128 MiB.
            resize(disk, shutil.disk_usage(disk).used + (88 << 20))
        def is_done(): time.sleep(1); return (c.status() or {}).get("state") == "done"
        rest = c.root / "rest"; rest.write_bytes(data[EARLY * F:N * F]); c.start("feed", [T, "feed", *c.at, "dish", "--from", EARLY], stdin=rest.open("rb"))
        has_ended = until(is_done, 90); time.sleep(5); show()  # Whether a run gets on with so little room is for other tests.
        if has_ended: power_off(c, c.machines)  # A checkpoint may linger in memory.
        for disk in disks: resize(disk, "1g")
        if not has_ended: need(until(is_done, 120), "not done"); power_off(c, c.machines)
        for m in c.machines: c.start(m)
        need(until(lambda: (x := c.status()) and not x["problems"], 60), "not clean"); show()
        r = c("export", c.root / "archive", "--quick", timeout=60); print("export", r.returncode, said(r))
        audit = tl("audit", c.root / "archive", timeout=120); print("audit", audit.returncode, audit.stdout, said(audit))
        sys.exit(int(r.returncode != 0 or audit.returncode != 0))
    finally:
        for name in list(c.procs): c.kill(name)
        for disk in disks: sp.run(["umount", "-l", disk])
