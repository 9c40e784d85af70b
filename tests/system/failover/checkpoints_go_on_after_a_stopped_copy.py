#!/usr/bin/env python3
"""docs/promises.md: "a process that is stopped by a signal" is restarted; a pause costs only time.

A node with a large state forks a copy of itself to save each checkpoint. One such copy gets SIGSTOP. It is never replaced, its cut stays under way for ever, and no other is named.
So --retain trims nothing any more, until the disks are full, and the next failure replays everything since. Status is clean.

The copy's time limit is an alarm (linux/host/node_main.cpp), which a stopped process never gets, and reap_copies and Supervisor::replace_frozen do not look for one."""
# Bug: 701
import sys
sys.dont_write_bytecode = True
from support.lab import *

def children(pid):
    with contextlib.suppress(OSError): return [int(each) for each in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    return []

def state_of(pid):
    with contextlib.suppress(OSError): return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0]

with Lab() as c:
    c.graph.write_text(GRAPH.replace("seed = 1", "seed = 1, pages = 2048").replace("rate = 2000", "rate = 500"))
    c.cluster(3); r = c("submit", c.graph, "--machines", 3, "--synthetic", 1, "--retain", 500, "--checkpoint-every", 4000000); need(r.returncode == 0, r.stderr)
    def first(): return (x := c.status()) and x["outputs"][0]["first"] or 0
    def node(): return c.status()["nodes"][1]["pid"]
    need(until(first, 60), "nothing was trimmed")
    def catch():
        pid, end = node(), time.time() + 2
        while time.time() < end:
            for copy in children(pid):
                with contextlib.suppress(ProcessLookupError):
                    if state_of(copy) in ("R", "S", "D"): os.kill(copy, signal.SIGSTOP); caught.append(copy); time.sleep(.2)
                    if state_of(copy) == "T" or len(caught) >= 10: return copy  # Some of so many were still at work.
    caught = []; need(copy := until(catch, 60), "no copy was caught")
    stopped_at = c.saved(); went_on = until(lambda: time.sleep(.5) or first() > stopped_at + 1000, 60); x = c.status()
    print(f"the copy was stopped at round {stopped_at}; now {x['outputs'][0]['saved']} are saved, from {x['outputs'][0]['first']} on; its state: {state_of(copy)}; problems: {x['problems']}")
    sys.exit(int(not went_on))
