#!/usr/bin/env python3
"""docs/promises.md: "A deletion covers only what its own history had seen", and when the original disks return after a backup was run, "their rounds are then added to
the run, or kept as a fork".

As in 121, a backup of etcd and every disk is taken at round 3,000, and 3,000 more are acknowledged. The backup is started, and the short run is stopped and deleted there.
The original disks are put back. They erase all 6,000 rounds at once, with no message. With `no-delete` they are kept.

has_anything_beyond (cluster/versions.cpp) asks only whether the deletion had seen the *opening* of each epoch. A tombstone does not keep where the epochs ended, so
rounds that were added to a known epoch count as seen."""
# Bug: 582
# Cases: no-delete
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 3000; data = os.urandom(2 * N * F)
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    feed(c, data[:N * F], 0); need(until(lambda: c.saved() >= N and c.healthy(), 60), "not saved"); time.sleep(4)
    for name in c.procs: c.sig(name, signal.SIGSTOP)  # a snapshot of all the virtual machines
    for name in ["etcd", *c.machines]: copy(c.root / name, c.root / f"{name}.backup")
    for name in c.procs: c.sig(name, signal.SIGCONT)
    print("acked", feed(c, data[N * F:], N)); need(until(lambda: c.saved() >= 2 * N, 60), "not saved")
    power_off(c)
    for name in ["etcd", *c.machines]: (c.root / name).rename(c.root / f"{name}.original"); copy(c.root / f"{name}.backup", c.root / name); c.start(name)
    need(until(c.status), "the backup does not start")
    need(until(c.healthy, 60), "not healthy"); need(c("stop").returncode == 0, "stop"); time.sleep(2)
    if sys.argv[1:] != ["no-delete"]: need(until(lambda: c("delete", "--run", "g").returncode == 0), "delete"); time.sleep(1)
    power_off(c, c.machines)
    for m in c.machines: copy(c.root / f"{m}.original", c.root / m); c.start(m)
    time.sleep(6); r = c("recover", "--machines", 3); print("recover:", r.returncode, r.stdout.decode().strip())
    kept = until(lambda: [n for n in runs(c) or [] if c("read", "--feed", "dish", "--run", n, timeout=10).stdout == data], 30)
    print(f"kept in: {kept}; runs: {runs(c)}; bytes of the feed on each disk:", [bytes_in(log_files(c.root / m)) for m in c.machines])
    sys.exit(int(not kept))
