#!/usr/bin/python3
"""Two receivers cannot share their ports, so a changed command is first tried on a third machine. Once that hears, the
command is changed again. The last change takes effect, and no sample is lost."""
from pathlib import Path

from support.lab import (RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok, steady, until,
                         write_graph)


def submit(hold_s):
    write_graph(c, f"{RECEIVE} --hold {hold_s}", standby=True)
    ok(c("submit", c.graph, "--machines", 5))


def holds():
    pids = [each["pid"] for each in dish(c).get("receivers", []) if each["state"] == "hearing"]
    try:
        return [int(Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[-2]) for pid in pids]
    except (OSError, IndexError):
        return []


with Lab() as c:
    cluster_with_ports(c, 5)
    submit(10)
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 1000, 60), "nothing is logged")
    need(before := steady(c), "no standby")
    submit(11)
    need(until(lambda: 11 in holds(), 60), "it is not tried")
    submit(12)
    assert until(lambda: holds() == [12, 12], 60), c.status()["problems"]
    sent = digitiser.sent
    assert until(lambda: dish(c).get("acked", 0) > sent, 60), "the feed does not go on"
    assert flagged_rounds(c, before["acked"]) == []
