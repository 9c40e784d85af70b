#!/usr/bin/env python3
"""811: a run that fits its disk does not stand for good for the sake of a checkpoint.

`tidelock run --machines 6` on an empty disk of 400 MiB, with six states of 8 MiB and under 1 MiB of output. Each agent wants room for two more checkpoints of its own, on the disk that all
share. Each gets a part and keeps it, none has all, and so none writes to a log again. With `retain` it has a retention. With `roomy` it finishes.
It needs `unshare`, and mounts a small file system of its own.

Reserve::want (linux/disk/reserve.cpp) allowed each agent an eighth of the disk, however many share it, and Reserve::fill kept a part of what it wanted."""
# Bug: 907
# Cases: retain
import sys
sys.dont_write_bytecode = True
from support.lab import *

if not os.environ.get("OWN_MOUNTS"): os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
N, size = 3000, 800 if "roomy" in sys.argv else 400
with Lab() as c:
    graph = 'name = "g"\nrate = 200\n[defaults]\nframe = 256\n[[node]]\nname = "n0"\nstage = "noise"\nparams = { seed = 1 }\n'
    for i in range(1, 7): graph += f'[[node]]\nname = "n{i}"\nstage = "mix"\nparams = {{ seed = {i}, pages = 2048 }}\n[[link]]\nfrom = "n{i - 1}"\nto = "n{i}"\n'
    c.graph.write_text(graph + '[[output]]\nname = "out"\nfrom = "n6"\n')
    disk = c.root / "night"; disk.mkdir(); need(sp.run(["mount", "-t", "tmpfs", "-o", f"size={size}m,mode=700", "disk", disk]).returncode == 0, "mount")
    try:
        run = c.run("--machines", 6, "--rounds", N, *["--retain", 1000] * ("retain" in sys.argv)); last, since, x = None, time.time(), None
        while time.time() < since + 40 and run.poll() is None:
            time.sleep(1); need(x := until(c.status), "status")
            if x["outputs"][0]["saved"] != last: last, since = x["outputs"][0]["saved"], time.time()
        print(f"{x['state']}: saved {last} of {N}; problems: {x['problems']}")
        sys.exit(int(run.poll() != 0))
    finally:
        c.sig("run", signal.SIGINT); until(lambda: c.procs["run"].poll() is not None, 10); power_off(c); sp.run(["umount", "-l", disk])
