#!/usr/bin/env python3
"""Among five machines acknowledged input survives the loss of any two; a machine that is away costs only time; an old disk catches up before it votes.

300, for a coded feed on five machines that are all up. etcd goes down, and then one member. The feed goes on, acknowledged on the other four, while the graph waits for
another feed. The power fails. One disk comes back old and one empty (`two-old`: both old), and a third machine is slow to boot. The feed reopens short, `read` exits 0
with half, and other bytes are acknowledged for acknowledged rounds. With `all-boot` the slow machine starts with the others, and nothing is lost.

Hearing::is_vetoed (coordinator/logs/seal.cpp) lets the absent member use up one of the two losses unless the veto is 1."""
# Bug: 586
# Cases: two-old, all-boot
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, case = 1000, sys.argv[1:]; data = os.urandom(2 * N * F)
with Lab() as c:
    c.graph.write_text(GRAPH + '[[node]]\nname = "other"\nstage = "input"\n[[link]]\nfrom = "other"\nto = "sum"\n')
    c.cluster(5); need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit")
    need(until(lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 5, 60), "not healthy")
    sender = c.start("feed", [T, "feed", *c.at, "dish"], stdin=sp.PIPE)
    def send(end):
        sender.stdin.write(data[(end - N) * F:end * F]); sender.stdin.flush()
        need(until(lambda: f"acked {end}" in (c.root / "feed.log").read_text(), 60), "not acknowledged")
    send(N); time.sleep(3); need(x := until(c.healthy, 60), "not healthy"); slow, old, empty, good, lagger = x["inputs"][0]["machines"]
    for m in old, empty: copy(c.root / m, c.root / f"{m}.snapshot")
    c.kill("etcd"); c.kill(lagger); send(2 * N); power_off(c)
    for m in old, empty: copy(c.root / f"{m}.snapshot", c.root / m)
    if case != ["two-old"]: shutil.rmtree(c.root / empty)
    for name in ["etcd", old, empty, good, lagger, *[slow] * (case == ["all-boot"])]: c.start(name)
    until(lambda: (x := c.status()) and x["inputs"] and x["inputs"][0]["open"], 20)
    r = c("read", "--feed", "dish", timeout=15); print(f"read: rc={r.returncode}, {len(r.stdout) // F} of {2 * N} rounds")
    wrong = r.returncode == 0 and r.stdout != data
    r = c("feed", "dish", "--from", N, input=os.urandom(100 * F), timeout=8)
    print(f"other bytes for acknowledged round {N}: rc={r.returncode}", r.stdout.split()[-2:]); wrong |= r.returncode == 0
    if slow not in c.procs: c.start(slow)
    kept = until(lambda: [n for n in runs(c) or [] if c("read", "--feed", "dish", "--run", n, timeout=10).stdout == data], 20)
    print("with every machine back, the acknowledged feed is in:", kept, "of", runs(c), (c.status() or {}).get("problems"))
    sys.exit(int(wrong or not kept))
