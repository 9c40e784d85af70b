#!/usr/bin/env python3
"""docs/sources.md: a standby is warm when "it is getting packets, and the log has all the rounds from before its first"; `status --json` names it once
it is, and you are to "wait for that before you switch off the next machine".
The packets stop reaching the standby. Status goes on naming it, for ever. The operator drains the head, which is getting every packet. The head goes
to the deaf standby, the one good receiver is killed, and nothing is logged from then on, with no problem in status. (A head that follows its node
after a `rebalance`, or after a machine's return, trusts the same word.)"""
# Bug: 152
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    cluster_with_ports(c, 5); write_graph(c, RECEIVE, standby=True)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(steady(c), "no standby"); time.sleep(10); need(before := steady(c), "no standby")
    head, standby = before["machines"][0], before["standby"]
    digitiser.deaf = {standby}; time.sleep(15)
    is_named = dish(c)["standby"] == standby
    print(f"{standby} has had no packet for 15 s; status says standby = {dish(c)['standby']}, problems: {c.status()['problems']}")
    if is_named:
        print("drain:", c("drain", head, timeout=20).stdout.decode().strip()); time.sleep(15); now = dish(c)
        print(f"15 s later: head {now['machines'][0]}, sent {digitiser.sent}, acked {now['acked']}, problems: {c.status()['problems']}")
    sys.exit(int(is_named))
