#!/usr/bin/env python3
"""Saved rounds are never lost while one sound copy is left; a plain `read` exits 0 only with all that was saved; when the original disks return after a backup was run,
"their rounds are then added to the run" (docs/promises.md).

121, for a run with no feed. A backup of etcd and every disk is taken, and much more is saved. The backup is started, and the run is stopped there. The original disks
are put back. Status is clean, and `read` exits 0 with a part of what all three disks hold. With `no-backup` it gives all.

Only a feed's seal notes whose disks it heard (EpochEnd::heard), and only feeds are asked whether a disk belies it (cluster/versions.cpp)."""
# Bug: 583
# Cases: no-backup
# Cores: 6
import sys
sys.dont_write_bytecode = True
from support.lab import *
from support.lab.second_history import keep_short_of

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 7 }') + "frame = 4\n")
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rate", "max").returncode == 0, "submit")
    need(until(lambda: c.saved() > 0 and c.healthy(), 60), "not saved"); time.sleep(2)
    for name in c.procs: c.sig(name, signal.SIGSTOP)  # a snapshot of all the virtual machines
    for name in ["etcd", *c.machines]: copy(c.root / name, c.root / f"{name}.backup")
    for name in c.procs: c.sig(name, signal.SIGCONT)
    time.sleep(15); r = c("read", "out"); need(r.returncode == 0, r.stderr); saved = r.stdout
    power_off(c); first = "original" if sys.argv[1:] == ["no-backup"] else "backup"
    for name in ["etcd", *c.machines]: (c.root / name).rename(c.root / f"{name}.original"); copy(c.root / f"{name}.{first}", c.root / name); c.start(name)
    let_go = keep_short_of(c, len(saved) // 4) if first == "backup" else lambda: None
    need(until(c.status), "the backup does not start")
    need(until(c.healthy, 60), "not healthy"); need(c("stop").returncode == 0, "stop"); let_go(); time.sleep(2)
    need(first == "original" or c.saved() < len(saved) // 4, "the backup has caught up")
    power_off(c, c.machines)
    for m in c.machines: first == "backup" and copy(c.root / f"{m}.original", c.root / m); c.start(m)
    time.sleep(6); r = c("recover", "--machines", 3); print("recover:", r.returncode, r.stdout.decode().strip())
    kept = until(lambda: [n for n in runs(c) or [] if c("read", "out", "--run", n, timeout=20).stdout.startswith(saved)], 20)
    r = c("read", "out", timeout=20)
    print(f"kept in: {kept}; read: rc={r.returncode}, {len(r.stdout) // 4} of {len(saved) // 4} saved rounds; runs: {runs(c)}; problems: {c.status()['problems']}")
    sys.exit(int(not kept))
