#!/usr/bin/python3
"""The power fails, and etcd comes back empty. What is sent before `recover` is in the log afterwards.

`standby`: the feed has one. `late`: etcd has its data, but starts late. `agent`, `receiver`: only that and etcd die.
`suspended`: only etcd is lost, and then the receiver dies."""
# Bug: 2302
# Cases: standby, late, agent, receiver, suspended
import os
import shutil
import signal
import sys

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, alive, cluster_with_ports, dish, empty_etcd,
                         flagged_rounds, need, ok, power_off, steady, until, write_graph)

CASE = sys.argv[1] if sys.argv[1:] else "empty"


def starts():
    return (c.root / f"{head}.log").read_text().count("listening on")


with Lab() as c:
    cluster_with_ports(c, 3)
    write_graph(c, f"{RECEIVE} --hold 4", standby=CASE == "standby")
    ok(c("submit", c.graph, "--machines", 3))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := steady(c) if CASE == "standby" else until(lambda: c.healthy() and dish(c), 90), "it does not settle")
    head, pid = before["machines"][0], before["source_pid"]
    need(pid, "no receiver")
    earlier_starts = starts()
    if CASE == "suspended":
        empty_etcd(c)
        need(until(lambda: (status := c.status()) and status["needs_recovery"], 60), "not suspended")
    else:
        power_off(c, {"agent": ["etcd", head], "receiver": ["etcd"]}.get(CASE))
    if CASE in ("receiver", "suspended"):
        os.kill(pid, signal.SIGKILL)
    need(until(lambda: not alive(pid)), "the receiver lives on")
    if CASE in ("empty", "standby"):
        shutil.rmtree(c.root / "etcd")
        c.start("etcd")
    for name in set(c.machines) - set(c.procs):
        c.start(name)
    assert until(lambda: starts() > earlier_starts, 30), "nobody listens"
    first = digitiser.sent + PER_SECOND
    need(until(lambda: digitiser.sent > first + 12 * PER_SECOND, 60), "the digitiser stands still")
    if "etcd" in c.procs:
        ok(c("recover", "--machines", 3, timeout=90))
    else:
        c.start("etcd")
    end = digitiser.sent + 4 * PER_SECOND
    assert until(lambda: dish(c).get("acked", 0) > end, 90), c.status()
    lost = flagged_rounds(c, first)
    assert not lost, f"{len(lost)} rounds are lost, from {lost[0]} to {lost[-1]}; it listened from {first} to {end}"
