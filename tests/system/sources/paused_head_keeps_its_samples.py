#!/usr/bin/python3
"""A pause may cost time, but no samples that a receiver still has.

The command is changed to one that says nothing and is not listening yet. The head's agent pauses, so the head goes to
that standby. When the agent wakes, its receiver is the only one with the samples since. With `mute`, that one says
nothing either."""
# Bug: 1102
# Cases: mute
import os
import signal
import sys
import time

from support.lab import (RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, steady, until,
                         write_graph)

with Lab() as c:
    def submit(command, *options):
        write_graph(c, command, standby=True)
        need(c("submit", c.graph, *options).returncode == 0, "submit")

    def head():
        return until(lambda: dish(c))["machines"][0]

    cluster_with_ports(c, 4)
    is_mute = "mute" in sys.argv
    submit(RECEIVE + " 2>/dev/null" * is_mute, "--machines", 4)
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 6000, 60), "nothing is logged")
    need(before := steady(c), "no standby")

    started, gate = c.root / "started", c.root / "gate"
    submit(f"touch {started}; until [ -e {gate} ]; do sleep 0.1; done; {RECEIVE} 2>/dev/null")
    need(until(started.exists), "the standby was not started again")
    time.sleep(3)  # One that says nothing counts as warm after two seconds.
    paused = head()
    os.kill(c.procs[paused].pid, signal.SIGSTOP)
    need(until(lambda: head() != paused), "the head has not moved")
    os.kill(c.procs[paused].pid, signal.SIGCONT)

    sent = digitiser.sent
    until(lambda: dish(c).get("acked", 0) > sent, 20)
    gate.touch()
    sent = digitiser.sent
    need(until(lambda: dish(c).get("acked", 0) > sent + 500, 60), "the feed did not go on")
    lost = flagged_rounds(c, before["acked"])
    print(f"{len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}")
    sys.exit(int(bool(lost)))
