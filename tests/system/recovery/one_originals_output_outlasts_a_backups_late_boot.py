#!/usr/bin/env python3
"""Saved rounds are never lost while one sound copy is left; a plain `read` exits 0 only with all that was saved; when the original disks return after a backup was run,
"their rounds are then added to the run" (docs/promises.md).

As in 741: a run with no feed is backed up, and much more is saved. The backup is started, with one of the output's machines three seconds late, and is stopped.
Original disks are put back. Status is clean, and `read` exits 0 with a part of what was saved.

    (no argument)  five machines, whose originals return one at a time. Each is ignored, and deletes its copy, before the next is back
    survivor       three machines, of which only one original is left
    no-etcd        three machines, all originals at once; etcd had no backup, and was recovered
    together       with any of these, the control: no machine is late

take_back_given_up (coordinator/logs/catch_up.cpp) wants two disks at once if the first note lacked a member, and try_emplace never completes that note. follow_catch_up
makes no note at all for a tail that was recovered."""
# Bug: 757
# Cases: survivor, no-etcd, together
# Cores: 6
import sys
sys.dont_write_bytecode = True
from support.lab import *
from support.lab.second_history import keep_short_of

case = sys.argv[1:]; M = 3 if "survivor" in case or "no-etcd" in case else 5
with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 7 }') + "frame = 4\n")
    c.cluster(M); need(c("submit", c.graph, "--machines", M, "--rate", "max").returncode == 0, "submit")
    need(x := until(lambda: c.saved() > 0 and c.healthy(), 60), "not saved"); time.sleep(1); members = x["outputs"][0]["machines"]
    for name in c.procs: c.sig(name, signal.SIGSTOP)  # a snapshot of all the virtual machines
    for name in ["etcd", *c.machines]: copy(c.root / name, c.root / f"{name}.backup")
    for name in c.procs: c.sig(name, signal.SIGCONT)
    time.sleep(20); r = c("read", "out"); need(r.returncode == 0, r.stderr); saved = r.stdout
    power_off(c); late = [] if "together" in case else members[-1:]
    for name in ["etcd", *c.machines]:
        (c.root / name).rename(c.root / f"{name}.original")
        if name != "etcd" or "no-etcd" not in case: copy(c.root / f"{name}.backup", c.root / name)
    for name in ["etcd", *c.machines]: name in late or c.start(name)
    let_go = keep_short_of(c, len(saved) // 4)
    if "no-etcd" in case: need(c("recover", "--machines", M - len(late)).returncode == 0, "recover")
    need(until(c.status), "the backup does not start")
    for m in late: time.sleep(3); c.start(m)
    need(until(c.healthy, 60), "not healthy"); need(c("stop").returncode == 0, "stop"); let_go(); time.sleep(2)
    need(c.saved() < len(saved) // 4, "the backup has caught up")
    for group in [members[:1]] if "survivor" in case else [c.machines] if "no-etcd" in case else [[m] for m in members]:
        power_off(c, group)
        for m in group: copy(c.root / f"{m}.original", c.root / m); c.start(m)
        time.sleep(8)
    r = c("recover", "--machines", M); print("recover:", r.returncode, r.stdout.decode().strip())
    kept = until(lambda: [n for n in runs(c) or [] if c("read", "out", "--run", n, timeout=20).stdout.startswith(saved)], 120)  # they may have to be computed again
    r = c("read", "out", timeout=20)
    print(f"kept in: {kept}; read: rc={r.returncode}, {len(r.stdout) // 4} of {len(saved) // 4} saved rounds; problems: {c.status()['problems']};",
          "bytes on each disk:", [bytes_in(log_files(c.root / m)) for m in c.machines])
    sys.exit(int(not kept))
