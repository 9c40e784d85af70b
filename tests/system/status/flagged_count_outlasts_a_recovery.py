#!/usr/bin/env python3
"""docs/sources.md: "`status` counts the rounds in which flags stand for samples that nobody could send"; the count can only "miss the last moment before a head fails".
Two seconds of packets are lost, and status counts them. Much later the machines restart, and etcd is lost and recovered. Status now says that nothing was ever flagged."""
# Bug: 162
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    cluster_with_ports(c, 3); write_graph(c, RECEIVE)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(until(lambda: dish(c).get("acked", 0) > 1000), "nothing was logged")
    digitiser.deaf, deaf_from = set(c.machines), digitiser.sent; until(lambda: digitiser.sent > deaf_from + 1000); digitiser.deaf = set()
    until(lambda: dish(c).get("flagged", 0) > 500)
    need(c("stop").returncode == 0, "stop"); time.sleep(3); before = dish(c)["flagged"]; need(before > 500, "nothing was counted")
    for name in list(c.procs): c.kill(name)
    shutil.rmtree(c.root / "etcd")
    for name in ["etcd", *c.machines]: c.start(name)
    need(c("recover", "--machines", 3).returncode == 0, "recover"); need(until(lambda: dish(c).get("acked")), "no status"); time.sleep(3)
    print(f"flagged before: {before}; after the recovery: {dish(c)['flagged']}; in the log: {len(flagged_rounds(c, 0))}")
    sys.exit(int(dish(c)["flagged"] < before))
