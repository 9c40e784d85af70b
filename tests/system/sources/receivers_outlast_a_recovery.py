#!/usr/bin/env python3
"""docs/digitisers.md, of failures in the cluster: "None that is over within --hold seconds costs a sample." docs/runs.md, when etcd is lost: "Your data is safe",
and "the antennas must hold their frames". The brief: never lose data that can't be replaced.
etcd loses its data and is recovered 3 s later, well within --hold. A receiver that you start yourself holds its samples through that. But the agents kill the one
at the head and its standby together, as soon as they hear of it, and start none until the run is proven. All that time is logged as flags. (If the
operator takes over a minute, the new receivers refuse every packet as `early`, and the rest of the night is lost too.)"""
# Bug: 154
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    cluster_with_ports(c, 5); write_graph(c, RECEIVE + " --hold 60", standby=True)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby"); began = time.time()
    c.kill("etcd"); shutil.rmtree(c.root / "etcd"); c.start("etcd")
    need(until(lambda: (x := c.status()) and x["needs_recovery"]), "not suspended"); time.sleep(3)
    print("the head's receiver is", "alive" if alive(before["source_pid"]) else "dead")
    need(c("recover", "--machines", 5).returncode == 0, "recover"); took = time.time() - began
    sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"recovered after {took:.1f} s, with --hold 60; {len(lost)} rounds ({len(lost) / PER_SECOND:.1f} s) are flags")
    sys.exit(int(bool(lost)))
