#!/usr/bin/env python3
"""checker/promises/PROMISES.md, P1: the graph runs while two machines, most of etcd, and the input are to be had.

The power fails while a coded feed's last batch, which was never acknowledged, is on its head and one other member. The head stays off, and that member's file of marks is damaged.
The feed goes on, on the word of the second file. With `sound` neither is damaged."""
# Bug: 860
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 1000; data = os.urandom(2 * N * F)
with Lab() as c:
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit")
    sender = c.start("feed", [T, "feed", *c.at, "dish"], stdin=sp.PIPE); sender.stdin.write(data[:N * F]); sender.stdin.flush()
    need(until(lambda: f"acked {N}" in (c.root / "feed.log").read_text(), 60), "not acknowledged"); time.sleep(3)
    need(x := until(lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 5 and x, 60), "not healthy"); head, ahead, *behind = x["inputs"][0]["machines"]
    c.kill("etcd"); power_off(c, behind); before = bytes_in(log_files(c.root / ahead))
    sender.stdin.write(data[N * F:]); sender.stdin.flush()
    need(until(lambda: bytes_in(log_files(c.root / ahead)) > before + N * F // 2, 30), "the last batch has not arrived"); power_off(c)
    if "sound" not in sys.argv: (log_files(c.root / ahead)[0].parents[1] / "witnessed").write_bytes(os.urandom(100))
    for name in ["etcd", ahead, *behind]: c.start(name)
    r = c("feed", "dish", "--from", N, input=data[N * F:], timeout=20); print("feed:", r.returncode, (c.status() or {}).get("problems"))
    sys.exit(int(r.returncode != 0))
