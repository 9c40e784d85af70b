#!/usr/bin/env python3
"""Promises 2 and 4, and docs/sizing.md: "Input that a rewind may need is never deleted." Every disk is intact, and all is by the book: restore a
snapshot, start all the machines, feed nothing, and `recover` with all of them. The run, which has --retain, is then dead for good: "no machine that
is up has a checkpoint". Its acknowledged input is never processed, and `read` of rounds that status counts as saved waits for ever.
A rack with every copy of one node's checkpoint loses power, and just misses a trim. The others go on acknowledging. etcd is put back, and the rack boots
first. It works off the logged input, saves more output and later checkpoints, and deletes the earlier one. Needs etcdctl.

Among seven machines a snapshot has four copies, and a frame needs four shards. So the holders of any one snapshot have a copy of every other and can read the feed,
and the other three can acknowledge. The rack misses the trim because the plans that it had just before are put back, as if their successors had not been synced."""
# Bug: 106
import collections, sys
sys.dont_write_bytecode = True
from support.lab import *

AHEAD, MACHINES, COPIES = 50000, 7, 4
with Lab() as c:
    def status_now(): need(x := until(c.status, 60), "status"); return x
    def first(): return status_now()["inputs"][0]["first"]
    def choose_rack():
        """All the holders of one snapshot, but of the output only enough to leave the others able to show its end."""
        status, holders = c.healthy(), collections.defaultdict(set)
        for m in c.machines:
            for file in (c.root / m).glob("runs/*/checkpoints/*"):
                with contextlib.suppress(FileNotFoundError): holders[file.name.split("-")[0], file.read_bytes()].add(m)
        sets = sorted(sorted(held) for (cut, content), held in holders.items() if content and len(held) == COPIES)
        out = status and status["outputs"][0]["machines"]
        return status and next((rack for rack in sets if {*rack} & {*out} and (out[0] not in rack or len({*rack} & {*out}) == 1)), None)
    def plans_of(m):
        with contextlib.suppress(FileNotFoundError): return {file: file.read_bytes() for file in (c.root / m).glob("plans/*.plan")}
    def layout(x): return x["rewinds"], x["coordinator"], [log["machines"] for log in x["inputs"] + x["outputs"]]

    nodes = ["dish", *(f"n{i}" for i in range(MACHINES))]
    chain = "".join(f'[[node]]\nname = "{b}"\nstage = "mix"\nparams = {{ seed = {i} }}\nmachine = "m{i}"\n[[link]]\nfrom = "{a}"\nto = "{b}"\n' for i, (a, b) in enumerate(zip(nodes, nodes[1:])))
    c.graph.write_text(GRAPH[:GRAPH.index('[[node]]\nname = "sum"')] + chain + f'[[output]]\nname = "out"\nfrom = "{nodes[-1]}"\n')
    c.cluster(0); c.agent("chief", post=["--coordinate-only"]); need(until(lambda: "now coordinates" in (c.root / "chief.log").read_text(), 60), "chief")
    c.machines = [f"m{i}" for i in range(MACHINES)]
    for m in c.machines: c.agent(m)
    need(c("submit", c.graph, "--machines", MACHINES + 1, "--retain", 1000).returncode == 0, "submit")
    N, deadline = 0, time.time() + 240
    while True:  # Once, unless a busy host has a machine taken for dead meanwhile. The rack would then miss more than a trim.
        need(time.time() < deadline, ("the cluster was never calm", status_now()["problems"]))
        if (more := status_now()["outputs"][0]["saved"] + AHEAD - N) > 0: feed(c, os.urandom(more * F), N); N += more  # The graph is now behind its feed, as after any stall.
        if not (rack := until(lambda: first() > 0 and choose_rack(), 10)): continue
        before = layout(status_now()); plans = {m: until(lambda: plans_of(m)) for m in rack}
        ctl("--endpoints", c.url, "snapshot", "save", c.root / "snap"); was = first()
        if until(lambda: first() > was, 10) and layout(x := status_now()) == before and x["outputs"][0]["saved"] < N - AHEAD // 4: break
    rest = [m for m in ["chief", *c.machines] if m not in rack]
    power_off(c, rack)
    for m in rack:
        for file in (c.root / m).glob("plans/*"): file.unlink()
        for file, content in plans[m].items(): file.write_bytes(content)
    feed(c, os.urandom(1000 * F), N)
    need(x := until(lambda: (x := c.status()) and x["outputs"][0]["open"] and not {*x["outputs"][0]["machines"]} & {*rack} and x, 60), "the output was not sealed")
    print("without", rack, stalled_at := x["outputs"][0]["saved"], "are saved, and the feed starts at", x["inputs"][0]["first"], "and not", was)
    power_off(c); shutil.rmtree(c.root / "etcd"); ctl("snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd")
    def cuts_of(machines): return {int(file.name.split("-")[0]) for m in machines for file in (c.root / m).glob("runs/*/checkpoints/*")}
    for name in ["etcd", *rack]: c.start(name)
    for m in rest: need(until(lambda: c("forget", m).returncode == 0, 60), "forget")  # or the rack could not show where the feed ends
    need(until(lambda: c.saved() > stalled_at + 2000 and min(cuts_of(rack)) > stalled_at, 60), ("the rack did not go on, or kept the earlier checkpoints", status_now()["problems"]))
    need(not status_now()["needs_recovery"], "the rack saw the trim"); print("with the rack alone,", c.saved(), "are saved")
    for m in rest: c.start(m)
    need(until(lambda: (x := c.status()) and x["needs_recovery"], 60), "not suspended")
    need(c("recover", "--machines", MACHINES + 1).returncode == 0, "recover")
    ok = until(lambda: c.saved() >= N, 30)
    status = status_now(); out = status["outputs"][0]; read = c("read", "out", "--from", max(out["first"], out["saved"] - 500), timeout=15)
    print(f"{sum(m['up'] for m in status['machines'])} machines up, {status['inputs'][0]['acked']} acked, {out['saved']} saved; problems: {status['problems']}")
    print(f"read of the last saved rounds: {read.returncode}, with {len(read.stdout) // F} rounds")
    sys.exit(int(not ok or read.returncode != 0))
