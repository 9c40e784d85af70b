#!/usr/bin/env python3
"""No limit is stated on a graph's outputs, and "the graph runs ... while two machines that take work are up" (docs/promises.md).

`check` and `submit` accept a graph of 3,000 outputs of 4 bytes, at 5 rounds/s. With no fault, most of them never save a round: the three sound
machines keep taking each other for dead, and every time all the logs are sealed and begin again.

Cause: each log dials a connection of its own to each member, all in one turn, and again 20 ms after each failure with no back-off
(log/member_link.cpp:7, 52). The listener holds 1,024 handshakes, and evicts each after 250 ms while more are waiting
(linux/network/listener.cpp:8-12), which is less than a turn of the dialler's loop now takes. Reports and pings share that listener and that loop.

Nor may it keep rewinding. Until the first plan has come, the agents do not know how much work it is, so they may guess wrong once."""
# Bug: 198
# Cores: 8
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.graph.write_text('name = "g"\nrate = 5\n[defaults]\nframe = 4\n[[node]]\nname = "a"\nstage = "noise"\nparams = { seed = 1 }\n' +
                       "".join(f'[[output]]\nname = "o{i}"\nfrom = "a"\n' for i in range(3000)))
    c.cluster(3); r = c("submit", c.graph, "--machines", 3)
    if r.returncode == 2: sys.exit(0)  # To refuse the graph is sound.
    need(r.returncode == 0, r.stderr); end = time.time() + 90; x = None
    while time.time() < end:
        time.sleep(3); x = c.status() or x
        if x and min(each["saved"] for each in x["outputs"]) >= 10: break
    need(x, "no status"); saved = [each["saved"] for each in x["outputs"]]
    print(f"after up to 90 s: {saved.count(0)} of {len(saved)} outputs have saved nothing; {x['rewinds']} rewinds; agents alive:",
          [c.procs[m].poll() is None for m in c.machines], "; machines taken for dead:", sum((c.root / f"{m}.log").read_text().count("went down") for m in c.machines))
    sys.exit(int(min(saved) < 10 or x["rewinds"] > 1))
