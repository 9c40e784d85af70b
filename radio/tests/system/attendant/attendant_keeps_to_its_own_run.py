#!/usr/bin/env python3
"""A correlator's attendant, and `operate`, go by the counts of whichever run was submitted last. docs/runs.md: a cluster "can run several at once".
T5: a command with --run means that run. P1: the graph runs while its machines and its input are to be had. C8: only a silent antenna is flagged. B14.

Two subarrays, east and west, with a control feed each. West is submitted after east. There is no fault.
  (default)     East's antennas are fed 8,000 rounds. Its control feed stands still, and so does its output, for good.
  MODE=missing  `operate --run east` is told `missing ant1`, and later `back ant1`. Meanwhile west is fed 20,000 rounds, and east none.
                It should flag in step with east's ant0, which is nothing. It flags 20,000 rounds that east has yet to sample.
  MODE=silent   East has --flag-silent. None of its antennas has begun yet, so nothing is to be flagged there. West's ant1 is dead from the start.
                East's ant1 is flagged, and its true samples are then refused.
With CONTROL=1 west is submitted first, and all hold.

Cause: ClusterFeeds::ask (radio/cli/cluster_feeds.cpp) sends a Request with no `run`, which to the coordinator is the latest."""
# Bug: 720
# Cases: MODE=missing, MODE=silent
import sys
sys.dont_write_bytecode = True
from support.lab import *

MODE, FRAME = os.environ.get("MODE"), 128
def samples(rounds): return b"\x01\x02" * (FRAME // 2) * rounds
def feeds(run): return {feed["name"]: feed["acked"] for feed in json.loads(ok(c("status", "--json", "--run", run)))["inputs"]}

with Lab() as c:
    c.cluster(3)
    for name in ("west", "east") if os.environ.get("CONTROL") else ("east", "west"):
        control = ["--flag-silent", 1] if (MODE, name) == ("silent", "east") else ["--control"]
        design(c.graph, "--inputs", 2, "--radius", 20, "--bandwidth", 128e3, "--channels", 4, "--integration", 128, *control)
        ok(c("submit", c.graph, "--name", name, "--rate", "max", "--machines", 3))
    if MODE == "missing":
        operate = c.start("operate", [T, "operate", *c.at, "--run", "east"], stdin=sp.PIPE)
        def order(line): operate.stdin.write(line); operate.stdin.flush(); need(until(lambda: line.split()[0] in (c.root / "operate.log").read_bytes()), "no answer")
        order(b"missing ant1\n")
        for name in ("ant0", "ant1"): ok(c("feed", "--run", "west", name, input=samples(20000)))
        time.sleep(3); order(b"back ant1\n"); print((c.root / "operate.log").read_text(), end="")
    elif MODE == "silent":
        for at in range(0, 16000, 200): ok(c("feed", "--run", "west", "ant0", "--from", at, input=samples(200))); time.sleep(.05)
    else:
        for name in ("ant0", "ant1"): ok(c("feed", "--run", "east", name, input=samples(8000)))
        done = c("read", "--run", "east", "visibilities", "--follow", "--to", 8000, timeout=20)
        print(f"reading 8000 rounds of east: {done.returncode}; its feeds: {feeds('east')}; problems: {json.loads(ok(c('status', '--json', '--run', 'east')))['problems']}")
        sys.exit(int(done.returncode != 0))
    east = feeds("east"); print(f"east's feeds, of which nobody has sent a sample: {east}; west's: {feeds('west')}")
    done = c("feed", "--run", "east", "ant1", input=samples(1000)); print(f"feeding east's ant1: {done.returncode} {done.stderr.decode().strip()}")
    sys.exit(int(east["ant1"] > 0 or done.returncode != 0))
