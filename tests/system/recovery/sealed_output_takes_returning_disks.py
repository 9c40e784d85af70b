#!/usr/bin/env python3
"""Promise 2: "After a recovery, the last two [`seal --accept-loss`, `forget`] give up nothing for good: the rounds return if their disks do."
docs/runs.md: "If the disks come back after all, their rounds are added, and it can go on." Not for an output. `recover` does without its three
machines, and the operator forgets them and seals what status names as closed. They come back intact, but the saved output stays cut off. With
--retain it is now shorter than every checkpoint, so it is not computed again either, and the run never computes another round.
MODE=stop: no --retain, and the operator stops the old run. Its output then stays empty, under a clean status."""
# Bug: 176
# Cases: MODE=stop
import sys
sys.dont_write_bytecode = True
from support.lab import *

stop = os.environ.get("MODE") == "stop"; N = 6000; data = os.urandom((N + 100) * F)
with Lab() as c:
    c.cluster(5); need(c("submit", c.graph, "--machines", 5, *([] if stop else ["--retain", 2000])).returncode == 0, "submit")
    for r in range(0, N, 500): need(c("feed", "dish", "--from", r, input=data[r * F:(r + 500) * F]).returncode == 0, "feed"); time.sleep(.25)
    need(until(lambda: c.saved() >= N and (x := c.healthy()) and (stop or x["inputs"][0]["first"] > 0)), "not saved and trimmed"); time.sleep(3)
    span = ["--from", N - 1000, "--to", N]; before = c("read", "out", *span); need(len(before.stdout) == 1000 * F, "read")
    away = c.status()["outputs"][0]["machines"]
    for name in [*away, "etcd"]: c.sig(name, signal.SIGKILL)
    for m in away: c.kill(m)
    empty_etcd(c); need(until(lambda: (x := c.status()) and x["needs_recovery"]), "not suspended"); need(c("recover", "--machines", 2).returncode == 0, "recover")
    for m in away: need(c("forget", m).returncode == 0, "forget")
    time.sleep(2); print("status:", [p for p in c.status()["problems"] if p.startswith("output")])
    print("seal:", c("seal", "--output", "out", "--accept-loss").stdout)
    if stop: need(c("stop").returncode == 0, "stop")
    for m in away: c.start(m)
    need(until(lambda: (x := c.status()) and x["end_is_proven"] and all(m["up"] for m in x["machines"])), "the run was not proven")
    if not stop: print("feed:", c("feed", "dish", "--from", N, input=data[N * F:], timeout=20).stdout[-20:])
    goes_on = until(lambda: c.saved() >= (N if stop else N + 100), 60)
    after = c("read", "out", *span, timeout=30); print(f"read of rounds {N - 1000} to {N}: rc={after.returncode}, {len(after.stdout) // F} rounds {after.stderr}")
    print(f"saved: {c.saved()}, and it was {N} or more; problems: {c.status()['problems']}")
    sys.exit(int(after.stdout != before.stdout or not goes_on))
