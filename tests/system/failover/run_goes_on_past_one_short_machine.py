#!/usr/bin/env python3
"""The graph "runs, and mends failures with no operator" while two machines are up and have sound disks (docs/promises.md), and what can be recomputed
is not waited for.

One machine of four runs short of something that a node needs, and stays so. Its node is killed. The run then rewinds once a second for ever, and saves
nothing, though three idle machines could take the node. It goes on only if somebody drains the machine."""
# Bug: 128
import sys, resource
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 7 }').replace('to = "sum"\n', 'to = "sum"\nframe = 1048576\nbound = 256\n').replace("rate = 2000", "rate = 20"))
    c.cluster(4); need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: c.saved() >= 60 and c.healthy()), "not saved")
    node = next(n for n in c.status()["nodes"] if n["name"] == "sum"); pid = c.procs[node["machine"]].pid
    # No room to map the next generation's shared memory, of 256 MiB, beside what it has.
    size = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * 4096
    resource.prlimit(pid, resource.RLIMIT_AS, (size - (100 << 20), resource.RLIM_INFINITY)); os.kill(node["pid"], signal.SIGKILL); time.sleep(5)
    before = c.saved(); went_on = until(lambda: c.saved() > before + 20, 60); x = c.status()
    print(f"saved {before} -> {c.saved()}; the agent {'runs' if c.procs[node['machine']].poll() is None else 'has exited'}; problems: {x['problems']}")
    sys.exit(int(not went_on))
