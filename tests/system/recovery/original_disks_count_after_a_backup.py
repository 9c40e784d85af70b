#!/usr/bin/env python3
"""Promises 2 and 5: acknowledged rounds are never lost "while one sound copy is left", and only the operator can give them up (docs/promises.md).

A backup is taken of etcd and every disk. More is acknowledged and saved. The backup is restored and started, as in a drill or when the real disks
are thought to be lost, and nothing is fed. Then the original disks are put back, all three intact. Their rounds cannot be read. Status
says that the disks are old and have no copy of them, and `recover` says that etcd is current. After the seal that status advises, "every copy" is called
lost, and `read` of the output exits 0 with half of what was saved. An empty etcd and `recover` do not bring the rounds back either."""
# Bug: 121
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 3000; data = os.urandom(2 * N * F)
def start_all(c):
    for name in ["etcd", *c.machines]: c.start(name)
def is_kept(c):  # in the run, or in a fork of it
    return any(c("read", "--feed", "dish", "--run", name, timeout=5).stdout == data for name in runs(c) or [])

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    feed(c, data[:N * F], 0); need(until(lambda: c.saved() >= N and c.healthy()), "not saved"); time.sleep(4)
    for name in c.procs: c.sig(name, signal.SIGSTOP)  # a snapshot of all the virtual machines
    for name in ["etcd", *c.machines]: copy(c.root / name, c.root / f"{name}.backup")
    for name in c.procs: c.sig(name, signal.SIGCONT)
    print("acked", feed(c, data[N * F:], N)); need(until(lambda: c.saved() >= 2 * N), "not saved")
    power_off(c)
    for name in ["etcd", *c.machines]: (c.root / name).rename(c.root / f"{name}.original"); copy(c.root / f"{name}.backup", c.root / name)
    start_all(c); need(until(lambda: c.status()), "the backup does not start"); until(c.healthy, 10); time.sleep(1)
    power_off(c, c.machines)
    for m in c.machines: copy(c.root / f"{m}.original", c.root / m); c.start(m)
    need(until(c.status), "the original disks do not start"); until(c.healthy, 10)
    r = c("recover", "--machines", 3); print("recover:", r.returncode, r.stdout.decode().strip())
    kept = until(lambda: is_kept(c), 10)
    print(f"kept: {bool(kept)}; runs: {runs(c)}; problems: {c.status()['problems']}")
    if not kept:
        print("bytes of the feed on each disk:", [bytes_in(log_files(c.root / m)) for m in c.machines], "which is", 2 * N, "records")
        c("seal", "dish", "--accept-loss"); time.sleep(3); r = c("read", "out", timeout=15)
        print(f"after the seal that status advises: {c.status()['problems']}; read out: rc={r.returncode}, {len(r.stdout) // F} of {2 * N} saved rounds")
    sys.exit(int(not kept))
