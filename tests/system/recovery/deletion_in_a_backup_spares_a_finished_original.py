#!/usr/bin/env python3
"""docs/promises.md: "A deletion covers only what its own history had seen". docs/runs.md: a run comes back if "another history has input, output or a pin that the
deletion did not know of". The fix of 582 holds only if the original was cut off in mid-run, has a feed, and the backup had sealed that feed.

A backup of etcd and every disk is taken at round 3,000, and 3,000 more are acknowledged. The backup is started, and the short run is stopped and deleted there.
The original disks are put back, and erase all 6,000 rounds, with no message.

    (no argument)  the original had been stopped in good order, as at the end of any night
    absent         the original was cut off, and one of the backup's three machines was never started, so that its feed could not be sealed
    no-feed        the original was cut off, and the run has only an output
    cut-off        the control, which is 582's own case: they are kept

has_anything_beyond (cluster/versions.cpp) compares a tombstone's ends only with a tail that is still open, and not with sealed segments. Plan::tombstone
(cluster/plan.cpp) keeps no end of an output, and none of a tail that was unsealed."""
# Bug: 740
# Cases: absent, no-feed, cut-off
# Cores: 6
import sys
sys.dont_write_bytecode = True
from support.lab import *
from support.lab.second_history import keep_short_of

N = 3000; data = os.urandom(2 * N * F); case = "".join(sys.argv[1:]); fed = case != "no-feed"
what = ["--feed", "dish"] if fed else ["out"]
with Lab() as c:
    if not fed: c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 7 }') + "frame = 4\n")
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, *["--rate", "max"] * (not fed)).returncode == 0, "submit")
    if fed: feed(c, data[:N * F], 0)
    need(until(lambda: c.saved() >= N and c.healthy(), 60), "not saved"); time.sleep(4 if fed else 1)
    for name in c.procs: c.sig(name, signal.SIGSTOP)  # a snapshot of all the virtual machines
    for name in ["etcd", *c.machines]: copy(c.root / name, c.root / f"{name}.backup")
    for name in c.procs: c.sig(name, signal.SIGCONT)
    if fed: feed(c, data[N * F:], N); need(until(lambda: c.saved() >= 2 * N, 60), "not saved")
    else: time.sleep(15)
    if not case: need(c("stop").returncode == 0, "stop"); time.sleep(4)
    r = c("read", *what); need(r.returncode == 0, said(r)); original = r.stdout
    power_off(c)
    for name in ["etcd", *c.machines]:
        (c.root / name).rename(c.root / f"{name}.original"); copy(c.root / f"{name}.backup", c.root / name)
        if (case, name) != ("absent", "m2"): c.start(name)
    let_go = (lambda: None) if fed else keep_short_of(c, len(original) // 4)
    need(until(c.status), "the backup does not start")
    time.sleep(3) if case == "absent" else need(until(c.healthy, 60), "not healthy")
    need(c("stop").returncode == 0, "stop"); let_go(); time.sleep(2)
    need(fed or c.saved() < len(original) // 4, "the backup has caught up")
    need(until(lambda: c("delete", "--run", "g").returncode == 0), "delete"); time.sleep(1)
    power_off(c, c.machines)
    for m in c.machines: copy(c.root / f"{m}.original", c.root / m); c.start(m)
    time.sleep(6); r = c("recover", "--machines", 3); print("recover:", r.returncode, r.stdout.decode().strip())
    kept = until(lambda: [n for n in runs(c) or [] if c("read", *what, "--run", n, timeout=20).stdout.startswith(original)], 30)
    print(f"kept in: {kept}; runs: {runs(c)}; bytes of it on each disk:", [bytes_in(log_files(c.root / m)) for m in c.machines])
    sys.exit(int(not kept))
