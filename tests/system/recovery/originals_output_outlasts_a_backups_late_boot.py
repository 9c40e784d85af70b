#!/usr/bin/env python3
"""Saved rounds are never lost while one sound copy is left; a plain `read` exits 0 only with all that was saved; when the original disks return after a backup was run,
"their rounds are then added to the run" (docs/promises.md).

583 again, with one difference: the backup's third machine boots three seconds after the others. A run with no feed is backed up, and much more is saved. The backup is
started, becomes healthy, and is stopped. The original disks are put back. Status is clean, and `read` exits 0 with a part of what all three disks hold.
So it does with `blank`, in which the backup lacks that machine's disk, and it starts with an empty one. With `together` the three boot at once, and it gives all.

LogSteering::seal (coordinator/logs/log_steering.cpp) notes an output's end only if the seal was proven and heard every member. Here the tail is abandoned, the late disk
then gives its ceiling (ceiling_from_members, coordinator/logs/catch_up.cpp), and it is forgotten with no entry in epoch_ends."""
# Bug: 741
# Cases: blank, together
# Cores: 6
import sys
sys.dont_write_bytecode = True
from support.lab import *
from support.lab.second_history import keep_short_of

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 7 }') + "frame = 4\n")
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rate", "max").returncode == 0, "submit")
    need(until(lambda: c.saved() > 0 and c.healthy(), 60), "not saved"); time.sleep(1)
    for name in c.procs: c.sig(name, signal.SIGSTOP)  # a snapshot of all the virtual machines
    for name in ["etcd", *c.machines]: copy(c.root / name, c.root / f"{name}.backup")
    for name in c.procs: c.sig(name, signal.SIGCONT)
    time.sleep(25); r = c("read", "out"); need(r.returncode == 0, r.stderr); saved = r.stdout
    power_off(c)
    for name in ["etcd", *c.machines]: (c.root / name).rename(c.root / f"{name}.original"); copy(c.root / f"{name}.backup", c.root / name)
    if "blank" in sys.argv: shutil.rmtree(c.root / "m2")
    for name in ["etcd", "m0", "m1"]: c.start(name)
    let_go = keep_short_of(c, len(saved) // 4)
    if not sys.argv[1:]: need(until(c.status), "the backup does not start"); time.sleep(3)
    c.start("m2"); need(until(c.healthy, 60), "not healthy"); need(c("stop").returncode == 0, "stop"); let_go(); time.sleep(2)
    need(c.saved() < len(saved) // 4, "the backup has caught up")
    power_off(c, c.machines)
    for m in c.machines: copy(c.root / f"{m}.original", c.root / m); c.start(m)
    time.sleep(6); r = c("recover", "--machines", 3); print("recover:", r.returncode, r.stdout.decode().strip())
    kept = until(lambda: [n for n in runs(c) or [] if c("read", "out", "--run", n, timeout=20).stdout.startswith(saved)], 120)  # they may have to be computed again
    r = c("read", "out", timeout=20)
    print(f"kept in: {kept}; read: rc={r.returncode}, {len(r.stdout) // 4} of {len(saved) // 4} saved rounds; runs: {runs(c)}; problems: {c.status()['problems']}")
    sys.exit(int(not kept))
