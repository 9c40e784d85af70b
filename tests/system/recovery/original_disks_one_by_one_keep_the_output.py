#!/usr/bin/env python3
"""Saved rounds are never lost; a plain `read` exits 0 only with all that was saved; when the original disks return after a backup was run, "their rounds are then
added to the run" (docs/promises.md).

121 on five machines. The restored backup's run is stopped, and the original disks are put back one machine at a time, those that lack the output first. The feed gets
all its rounds back. The output does not: status is clean, and `read` exits 0 with half of what three disks hold. With `at-once` it gives all.

The output's end is settled when the first disks belie the feed's seal, while the output's holders are still the backup's. No disk can belie an output's seal."""
# Bug: 588
# Cases: at-once
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 3000; data = os.urandom(2 * N * F)
with Lab() as c:
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit")
    feed(c, data[:N * F], 0); need(until(lambda: c.saved() >= N and c.healthy(), 60), "not saved"); time.sleep(4)
    for name in c.procs: c.sig(name, signal.SIGSTOP)  # a snapshot of all the virtual machines
    for name in ["etcd", *c.machines]: copy(c.root / name, c.root / f"{name}.backup")
    for name in c.procs: c.sig(name, signal.SIGCONT)
    print("acked", feed(c, data[N * F:], N)); need(until(lambda: c.saved() >= 2 * N, 60), "not saved")
    saved = c("read", "out").stdout; need(len(saved) >= 2 * N * F and (x := c.status()), "read"); holders = x["outputs"][0]["machines"]; power_off(c)
    for name in ["etcd", *c.machines]: (c.root / name).rename(c.root / f"{name}.original"); copy(c.root / f"{name}.backup", c.root / name); c.start(name)
    need(until(c.status), "the backup does not start")
    need(until(c.healthy, 60), "not healthy"); need(c("stop").returncode == 0, "stop"); time.sleep(2)
    others = [m for m in c.machines if m not in holders]
    for group in [c.machines] if sys.argv[1:] == ["at-once"] else [[m] for m in others + holders]:
        power_off(c, group)
        for m in group: copy(c.root / f"{m}.original", c.root / m); c.start(m)
        time.sleep(5)
    r = c("recover", "--machines", 5); print("recover:", r.returncode, r.stdout.decode().strip())
    kept = until(lambda: [n for n in runs(c) or [] if c("read", "out", "--run", n, timeout=10).stdout.startswith(saved)], 30)
    for what in (["--feed", "dish"], ["out"]): r = c("read", *what, timeout=15); print(f"read {what[-1]}: rc={r.returncode}, {len(r.stdout) // F} rounds")
    print(f"the {len(saved) // F} saved rounds are in: {kept}; runs: {runs(c)}; problems: {c.status()['problems']}")
    sys.exit(int(not kept))
