#!/usr/bin/env python3
"""checker/promises/PROMISES.md, B2: a round counts as saved only once two machines have synced it.

As in 757, a backup of everything is started and stopped, and one original disk comes back. It is that of the output's head, which had written more than any other.
Status counted those rounds as saved at once, and said that they had only one copy until they had been copied. Here that takes long, since the other disks are slow.
If the backup got as far as saving rounds of its own, all the rest is computed again instead, so the disks are not slow for ever."""
# Bug: 861
import sys
sys.dont_write_bytecode = True
from support.lab import *

SHIM = r'''#include <stdlib.h>
int fdatasync(int file) { if (access(getenv("SLOW_WHILE"), F_OK) == 0) sleep(2); return syscall(SYS_fdatasync, file); }'''
def rounds_on(folder): return bytes_in(log_files(folder)) // (4 + 8)

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 7 }').replace("stage =", 'machine = "m0"\nstage =') + "frame = 4\n")
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rate", "max").returncode == 0, "submit")
    need(until(lambda: c.saved() > 0 and (x := c.healthy()) and x["outputs"][0]["machines"][0] == "m0", 60), "not saved")
    for name in c.procs: c.sig(name, signal.SIGSTOP)
    for name in ["etcd", *c.machines]: copy(c.root / name, c.root / f"{name}.backup")
    for name in c.procs: c.sig(name, signal.SIGCONT)
    power_off(c, ["etcd"])  # So that the head stays on m0, however the host slows its nodes.
    time.sleep(15); power_off(c, ["m1", "m2"]); time.sleep(2)
    on_two = max(rounds_on(c.root / m) for m in ("m1", "m2")); until(lambda: rounds_on(c.root / "m0") > on_two); power_off(c)
    on_one = rounds_on(c.root / "m0"); need(on_one > on_two, "the head is not ahead")
    (c.root / "m0").rename(c.root / "m0.original"); slow = c.root / "slow"
    for name in ["etcd", *c.machines]: copy(c.root / f"{name}.backup", c.root / name)
    environment = os.environ | {"LD_PRELOAD": str(preload(c, SHIM)), "SLOW_WHILE": str(slow)}
    for name in ["etcd", *c.machines]: c.start(name, env=environment if name in ("m1", "m2") else None)
    need(until(c.status, 60) and c("stop").returncode == 0 and until(c.healthy, 60) and c.saved() < on_two, "the backup has not stopped in time")
    power_off(c, ["m0"]); copy(c.root / "m0.original", c.root / "m0"); slow.touch(); c.start("m0")
    counted = lambda: (x := c.status()) and x["outputs"] and x["outputs"][0]["saved"] > on_two and x
    x = until(counted, 60) or slow.unlink() or until(counted, 60); need(x, ("the rounds have not come back", on_two, on_one, (c.status() or {}).get("outputs"), (c.status() or {}).get("problems")))
    print(f"two originals had {on_two} rounds, and one {on_one}; status counts {x['outputs'][0]['saved']}, with {x['problems']}")
    sys.exit(int("only one copy" in str(x["problems"])))
