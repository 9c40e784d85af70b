#!/usr/bin/env python3
"""The brief: never lose data that can't be replaced. Nothing fails: the head of a feed with no standby is drained, and later goes home.
Each time its receiver was killed before the next had started. With the case `alone`, the command cannot run twice, and the drain must still end."""
# Bug: 368
# Cases: alone
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    is_alone = "alone" in sys.argv
    cluster_with_ports(c, 5); write_graph(c, f"exec 9> {c.root}/lock; flock -n 9 || exit 1; " * is_alone + RECEIVE)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Digitiser(c); need(until(lambda: dish(c).get("acked", 0) > 2500), "no samples"); before = dish(c); home = before["machines"][0]
    if c("drain", home).returncode != 0: sys.exit("the drain did not end")
    need(c("drain", home, "--undo").returncode == 0, "undo")
    if not until(lambda: (now := dish(c)) and now["machines"][0] == home and not now["standby"], 60): sys.exit("the head did not go home")
    sent = digitiser.sent; need(until(lambda: dish(c).get("acked", 0) > sent + 500), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"]); print(f"{len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}")
    sys.exit(int(bool(lost) and not is_alone))
