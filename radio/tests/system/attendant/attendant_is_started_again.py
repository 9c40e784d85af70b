#!/usr/bin/env python3
"""docs/correlator.md: with --flag-silent the cluster logs flags for a silent antenna, and the output only pauses "again after a failure in the cluster while
it is dead". docs/sources.md: a source that ends before the run does "is started again". The brief: killing a node may cost time, and no more.
One antenna's recording is 0.4 s shorter than the run. While the attendant waits out the set time, the agent at the head of `control` is
restarted. No attendant is ever started again, its last rounds are never flagged, and the run never ends, with no problem in status.
Without the restart it ends by itself."""
# Bug: 155
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 3000
with Lab() as c:
    c.cluster(3)
    c.graph.write_bytes(tl("correlator", "--inputs", 3, "--channels", 16, "--bandwidth", 256_000, "--integration", 80, "--control", "--flag-silent", 8).stdout)
    need(c("submit", c.graph, "--machines", 3, "--rounds", N).returncode == 0, "submit")
    for antenna, rounds in (("ant0", N), ("ant1", N), ("ant2", N - 400)):
        need(c("feed", antenna, input=tl("sky", c.graph, antenna, "--until", rounds).stdout).returncode == 0, "feed")
    feeds = lambda: {each["name"]: each for each in c.status()["inputs"]}
    need(until(lambda: feeds()["control"]["acked"] >= N - 400, 5), "control is behind"); time.sleep(1)
    if not os.environ.get("NO_FAULT"): c.kill(head := feeds()["control"]["machines"][0]); c.start(head)
    done = until(lambda: (x := c.status()) and x["state"] == "done", 70)
    print({name: each["acked"] for name, each in feeds().items()}, f"of {N}; attendant's pid {feeds()['control']['source_pid']};",
          "state", c.status()["state"], "problems", c.status()["problems"])
    sys.exit(int(not done))
