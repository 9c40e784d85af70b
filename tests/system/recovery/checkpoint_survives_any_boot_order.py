#!/usr/bin/env python3
"""Promises 2 and 4, and docs/sizing.md: "Input that a rewind may need is never deleted." Every disk is intact, and all is by the book: restore a
snapshot, start all the machines, feed nothing, and `recover` with all of them. The run, which has --retain, is then dead for good: "no machine that
is up has a checkpoint". Its acknowledged input is never processed, and `read` of rounds that status counts as saved waits for ever.
A rack with every copy of one node's checkpoint loses power, and just misses a trim. The others go on acknowledging. etcd is put back, and the rack boots
first. It works off the logged input, saves more output and later checkpoints, and deletes the earlier one. Needs etcdctl."""
# Bug: 106
import collections, sys
sys.dont_write_bytecode = True
from support.lab import *

N = 50000; data = os.urandom((N + 1000) * F)
class Missed(Exception): pass
def attempt(c):
    def want(ok, what):
        if not ok: raise Missed(what)
    status_now = lambda: until(c.status, 60)
    ctl = lambda *a: need(sp.run(["etcdctl", *map(str, a)], capture_output=True, env=os.environ | {"ETCDCTL_API": "3"}).returncode == 0, a)
    def choose_rack():
        """All the holders of one snapshot, but of the output only enough to leave the others able to show its end."""
        status, holders = c.healthy(), collections.defaultdict(set)
        for m in c.machines:
            for file in (c.root / m).glob("runs/*/checkpoints/*"):
                with contextlib.suppress(FileNotFoundError): holders[file.name.split("-")[0], file.read_bytes()].add(m)
        sets = [held for held in holders.values() if len(held) == 3]
        out = status and status["outputs"][0]["machines"]
        return status and next((sorted(rack) for rack in sets if all(rack & held for held in sets) and rack & {*out} and (out[0] not in rack or len(rack & {*out}) == 1)), None)
    chain = "".join(f'[[node]]\nname = "{b}"\nstage = "mix"\nparams = {{ seed = {i} }}\nmachine = "m{i}"\n[[link]]\nfrom = "{a}"\nto = "{b}"\n'
                    for i, (a, b) in enumerate([("dish", "x"), ("x", "y"), ("y", "sum")]))
    c.graph.write_text(GRAPH[:GRAPH.index('[[node]]\nname = "sum"')] + chain + '[[output]]\nname = "out"\nfrom = "sum"\n')
    c.cluster(6); c.agent("chief", post=["--coordinate-only"]); need(c("submit", c.graph, "--machines", 7, "--retain", 1000).returncode == 0, "submit")
    need(c("feed", "dish", input=data[:N * F]).returncode == 0, "feed")  # The graph is now behind its feed, as after any stall.
    want(until(lambda: (x := c.healthy()) and x["inputs"][0]["first"] > 0 and x["coordinator"] == "chief", 8), "not trimmed")
    want(rack := until(choose_rack, 1), "no such rack"); rest = ["chief", *(m for m in c.machines if m not in rack)]
    def first(): return status_now()["inputs"][0]["first"]
    was = first(); want(until(lambda: first() > was, 10), "no trim"); trimmed_at, was = time.time(), first()
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snap")
    time.sleep(max(0, trimmed_at + 1.7 - time.time())); c.sig("etcd", signal.SIGSTOP); time.sleep(.5)  # So that the rack just misses the next trim.
    for m in rack: c.sig(m, signal.SIGKILL)
    c.sig("etcd", signal.SIGCONT)
    for m in rack: c.kill(m)
    want(c("feed", "dish", "--from", N, input=data[N * F:]).returncode == 0, "the others do not acknowledge")
    time.sleep(2); print("without", rack, (x := status_now())["outputs"][0]["saved"], "are saved, and the feed starts at", x["inputs"][0]["first"], x["problems"][3:])
    want(x["inputs"][0]["first"] > was, "there was no trim to miss"); stalled_at = x["outputs"][0]["saved"]
    for name in list(c.procs): c.sig(name, signal.SIGKILL)
    for name in list(c.procs): c.kill(name)
    shutil.rmtree(c.root / "etcd"); ctl("snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd")
    for name in ["etcd", *rack]: c.start(name)
    for m in rest: need(until(lambda: c("forget", m).returncode == 0, 60), "forget")  # or the rack could not show where the feed ends
    time.sleep(8); want(not status_now()["needs_recovery"], "the rack saw the trim")
    print("with the rack alone,", saved := c.saved(), "are saved")
    want(saved > stalled_at + 2000, "the rack did not go on")
    for m in rest: c.start(m)
    need(until(lambda: (x := c.status()) and x["needs_recovery"], 60), "not suspended")
    need(c("recover", "--machines", 7).returncode == 0, "recover")
    ok = until(lambda: c.saved() >= N, 30)
    status = status_now(); out = status["outputs"][0]; read = c("read", "out", "--from", max(out["first"], out["saved"] - 500), timeout=15)
    print(f"{sum(m['up'] for m in status['machines'])} machines up, {status['inputs'][0]['acked']} acked, {out['saved']} saved; problems: {status['problems']}")
    print(f"read of the last saved rounds: {read.returncode}, with {len(read.stdout) // F} rounds")
    return int(not ok or read.returncode != 0)

deadline = time.time() + 420; setbacks = 0
while time.time() < deadline:  # Where the checkpoints lie, and whether the trim is missed, is chance: about one try in three sets the case up.
    with Lab() as c:
        try: sys.exit(attempt(c))
        except Missed as missed: print("again, since", missed)
        except SystemExit as end:
            if end.code != 2 or (setbacks := setbacks + 1) == 5: raise
need(False, "no try set the case up")
