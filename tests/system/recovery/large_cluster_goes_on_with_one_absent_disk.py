#!/usr/bin/env python3
"""checker/promises/PROMISES.md, E6: one absent disk does not hold the runs up, and needs no second `recover`.

Sixteen machines lose their power and etcd, and the feed's head stays off. After `recover` the run goes on, and
nothing changes when the head returns. With `torn` a last batch, which was never acknowledged, is on seven members:
too few of the others have it to read it, and too few lack it to deny it."""
# Bug: 712
# Cases: torn
import os
import shutil
import subprocess
import sys

from support.lab import F, T, Lab, bytes_in, log_files, need, power_off, run_names, until

N = 500
data = os.urandom(2 * N * F)
with Lab() as c:
    c.cluster(16)
    need(c("submit", c.graph, "--machines", 16).returncode == 0, "submit")
    sender = c.start("feed", [T, "feed", *c.at, "dish"], stdin=subprocess.PIPE)
    sender.stdin.write(data[:N * F])
    sender.stdin.flush()
    need(until(lambda: f"acked {N}" in (c.root / "feed.log").read_text(), 60), "not acknowledged")
    need(x := until(lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 10 and x, 60), "not healthy")
    head, *others = x["inputs"][0]["machines"]
    c.kill("etcd")
    if "torn" in sys.argv:
        power_off(c, others[6:])
        before = {m: bytes_in(log_files(c.root / m)) for m in others[:6]}
        sender.stdin.write(data[N * F:])
        sender.stdin.flush()
        arrived = until(lambda: all(bytes_in(log_files(c.root / m)) > size for m, size in before.items()), 30)
        need(arrived, "the last batch has not arrived")
    power_off(c)
    shutil.rmtree(c.root / "etcd")
    for name in ["etcd", *(m for m in c.machines if m != head)]:
        c.start(name)
    need(c("recover", "--machines", 15, timeout=90).returncode == 0, "recover")
    r = c("feed", "dish", "--from", N, input=data[N * F:], timeout=30)
    print("feed:", r.returncode, (c.status() or {}).get("problems"))
    if r.returncode != 0 or not until(lambda: c.saved() >= 2 * N and c("read", "out").returncode == 0, 60):
        sys.exit(1)
    output = c("read", "out", "--to", 2 * N).stdout
    c.start(head)
    is_one_clean_run = until(c.healthy, 90) and len(run_names(c)) == 1
    is_the_same = c("read", "dish", "--feed").stdout == data and c("read", "out", "--to", 2 * N).stdout == output
    sys.exit(int(not (is_one_clean_run and is_the_same)))
