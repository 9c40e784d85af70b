#!/usr/bin/env python3
"""Acknowledged input is never lost while one whole copy is left. docs/promises.md: a backup is taken for the truth "until the original disks return. Their rounds are then
added to the run, or kept as a fork".

A backup is taken at round 3,000, and 3,000 more are acknowledged. Then the site is lost. etcd, m0 and m1 are restored, and m2, of which there is no backup, gets an empty
disk. The feed reopens at 3,000. Later m2's original disk turns up, with all 6,000 rounds, and is put back. It is ignored: status is clean, `recover` finds nothing,
`read` exits 0 with 3,000, and other bytes for round 3,000 are acknowledged. With `whole`, m2 had been restored like the others, and that same disk brings all back.

note_disks_heard (coordinator/logs/log_steering.cpp) notes only the members that answered with their own disk, and belies (cluster/versions.cpp) listens only to those. So the
one disk that was never asked is the one that is not believed."""
# Bug: 748
# Cases: whole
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
    print("acked", feed(c, data[N * F:], N)); need(until(lambda: c.saved() >= 2 * N and c.healthy(), 60), "not saved"); time.sleep(1)
    power_off(c); (c.root / "m2").rename(c.root / "m2.original")
    for name in ["etcd", "m0", "m1", *["m2"] * ("whole" in sys.argv)]: copy(c.root / f"{name}.backup", c.root / name)
    for name in ["etcd", *c.machines]: c.start(name)
    need(until(c.healthy, 60), "the backup does not start"); time.sleep(2)
    c.kill("m2"); copy(c.root / "m2.original", c.root / "m2"); c.start("m2")
    time.sleep(6); r = c("recover", "--machines", 3); print("recover:", r.returncode, r.stdout.decode().strip())
    kept = until(lambda: [n for n in runs(c) or [] if c("read", "--feed", "dish", "--run", n, timeout=10).stdout == data], 30)
    r, other = c("read", "--feed", "dish", timeout=15), c("feed", "dish", "--from", N, input=os.urandom(100 * F), timeout=15)
    print(f"kept in: {kept}; read exits {r.returncode} with {len(r.stdout) // F}; other bytes: exit {other.returncode}; problems: {c.status()['problems']};",
          "bytes of the feed on each disk:", [bytes_in(log_files(c.root / m)) for m in c.machines])
    sys.exit(int(not kept))
