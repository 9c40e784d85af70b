#!/usr/bin/env python3
"""Both versions of a run are kept, and the promises hold for each by itself: it can be read to its end, and it is mended. A fork whose rounds the run has too goes by itself.

Six machines run a graph with `--retain` and a second part that has no feed. Two machines miss a pin and some input. etcd is put back to a snapshot, and those two boot first.
They are fed nothing, but the second part goes on and is trimmed past the pin, so `recover` with all six makes their version a fork. No disk is lost or old.
The fork's feed then stays closed for good, "as they have come back with old or empty disks". It claims rounds that it never had, `read` of it does not end, and status is never clean.
With `member` one of the two holds the output, whose epoch then ends when they go, and the fork is mended and goes.

The output's first epoch is in both histories, and went on in the run's, from input that the fork lacks. The fork gets its files, and rounds_seen (coordinator/logs/evidence.cpp)
takes them as proof that the fork's own feed had been acknowledged that far. No seal can then show its end."""
# Bug: 901
# Cases: member
import sys
sys.dont_write_bytecode = True
from support.lab import *

data = os.urandom(5300 * F); control = sys.argv[1:] == ["member"]
with Lab() as c:
    c.graph.write_text(GRAPH.replace("2000", "1000") + '[[node]]\nname = "hum"\nstage = "noise"\nparams = { seed = 3 }\n[[output]]\nname = "free"\nfrom = "hum"\n')
    c.cluster(6); need(c("submit", c.graph, "--machines", 6, "--retain", 4000).returncode == 0, "submit")
    feed(c, data[:2100 * F], 0); need(until(lambda: c.saved() >= 2100, 60) and (x := until(c.healthy, 60)), "not healthy")
    ctl("--endpoints", c.url, "snapshot", "save", c.root / "snap")
    holders = x["outputs"][0]["machines"]; others = [m for m in c.machines if m not in holders and m != x["inputs"][0]["machines"][0]]
    rack = [others[0], holders[2] if control else others[1]]; power_off(c, rack)
    first = status(c, "g")["outputs"][1]["saved"] + 100
    need(c("pin", "--from", first, "--to", first + 800, "--name", "p").returncode == 0, "pin"); feed(c, data[2100 * F:], 2100)
    need(until(lambda: (x := c.status()) and x["outputs"][0]["saved"] >= 5300 and x["outputs"][1]["saved"] >= first + 800, 60), "no output")
    need(until(lambda: (x := c.status()) and x["inputs"][0]["first"] > 0, 60), "no input is trimmed")  # With all of it the two versions are joined.
    power_off(c); shutil.rmtree(c.root / "etcd"); ctl("snapshot", "restore", c.root / "snap", "--data-dir", c.root / "etcd")
    for m in ["etcd", *rack]: c.start(m)
    need(until(lambda: (x := c.status()) and x["outputs"] and x["outputs"][1]["first"] > first + 6000, 60), "the two do not go on")
    for m in c.machines: m in rack or c.start(m)
    r = c("recover", "--machines", 6); need(r.returncode == 0, said(r))
    need(b"-fork-" in r.stdout + b"".join(log.read_bytes() for log in c.root.glob("m*.log")), ("no fork", r.stdout))  # It may have gone already.
    mended = until(lambda: (x := status(c, "g")) and all("disks disagree" in text for text in x["problems"]), 150)
    for name in runs(c) or []:
        r = c("read", "--run", name, "--feed", "dish", "--from", 2000, timeout=20)
        print(name, "read:", r.returncode, len(r.stdout) // F, (status(c, name) or {}).get("problems"))
    sys.exit(int(not mended))
