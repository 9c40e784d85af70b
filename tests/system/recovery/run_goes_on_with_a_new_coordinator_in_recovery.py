#!/usr/bin/env python3
"""docs/runs.md: a run goes on once "at most one of the cluster's disks has not been heard", and "to keep a retired machine from counting, `forget`
it when you retire it". Two machines are drained and later forgotten; etcd is emptied; every disk of the cluster is there. If the coordinator
restarts while `recover` is at work, the two count as missing again, and the live run takes no more input, for good: neither `forget` nor a
second `recover` helps. KILL=0 is the control. Needs etcdctl."""
# Bug: 173
import sys
sys.dont_write_bytecode = True
from support.lab import *

listed = lambda c: {k.split("/")[-1] for k in etcdctl(c, "get", "--prefix", "--keys-only", "/tidelock/index/").stdout.decode().split()}
ids = lambda c: {p.name for p in (c.root / "m0").glob("runs/*")}
with Lab() as c:
    c.cluster(5); need(until(lambda: (x := c.status()) and len(x["machines"]) == 5), "machines"); up = c.machines[:3]
    for m in ["m3", "m4"]: need(c("drain", m).returncode == 0, "drain"); c.kill(m)
    for n in range(40):  # Runs are taken in by their random ids, so go on until the live one comes before several others.
        before = ids(c); live = f"night{n}"; need(c("submit", c.graph, "--name", live).returncode == 0, "submit")
        need(c("feed", "--run", live, "dish", input=os.urandom(100 * F)).returncode == 0, "feed")
        if sum(other > max(ids(c) - before) for other in before) >= 10: break
        need(c("stop", "--run", live).returncode == 0, "stop")
    need(until(c.healthy), "not clean"); time.sleep(8)  # the runs that have ended are closed
    for m in ["m3", "m4"]: need(c("forget", m).returncode == 0, "forget")
    time.sleep(1); empty_etcd(c); need(until(lambda: (x := c.status()) and x["needs_recovery"] and len(x["machines"]) == 3), "not suspended"); time.sleep(2)
    boss = c.status()["coordinator"]; recover = c.start("recover", [T, "recover", *c.at, "--machines", 3])
    end = time.time() + 30
    while live not in listed(c) and time.time() < end: pass
    if os.environ.get("KILL") != "0": c.kill(boss); print(f"{boss} is restarted with {len(listed(c))} of {n + 1} runs taken in"); c.start(boss)
    need(until(lambda: recover.poll() is not None, 60), "recover did not end"); print((c.root / "recover.log").read_text().partition("not heard")[2][:400])
    fed = lambda: c("feed", "--run", live, "dish", "--from", 100, input=os.urandom(100 * F), timeout=10).returncode == 0
    if fed(): sys.exit(0)
    for m in ["m3", "m4"]: c("forget", m)
    print(c("recover", "--machines", 3).stdout); print("input is taken:", fed(), status(c, live)["problems"]); sys.exit(1)
