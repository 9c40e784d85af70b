#!/usr/bin/python3
"""While a feed waits, the agent that spools is restarted, and another takes its place. Then its receiver is killed.
Its spool is logged all the same.

With --control that receiver is left alone."""
# Bug: 2040
import os
import shutil
import signal
import sys
from pathlib import Path

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         power_off, until, write_graph)

CONTROL = "--control" in sys.argv


def listening():
    sockets = Path("/proc/net/udp").read_text()
    return [name for name in c.machines if name in c.procs and f"0100007F:{c.ports[name]:04X} " in sockets]


def send_for(seconds):
    end = digitiser.sent + seconds * PER_SECOND
    need(until(lambda: digitiser.sent >= end, 90), "the digitiser stands still")


with Lab() as c:
    cluster_with_ports(c, 5)
    write_graph(c, f"{RECEIVE} --hold 2")
    c.graph.write_text(c.graph.read_text().replace("standby =", 'machine = "m0"\nstandby ='))
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    need(before := until(lambda: dish(c)), "the feed does not settle")
    head, *followers = before["machines"]
    power_off(c)
    need(until(lambda: not Path(f"/proc/{before['source_pid']}/exe").exists()), "a receiver outlives its agent")
    shutil.rmtree(c.root / "etcd")
    for name in "etcd", *followers:
        c.start(name)
    ok(c("recover", "--machines", 4, timeout=90))
    need(chosen := until(listening, 30), "nobody listens")
    send_for(2)
    first = digitiser.sent
    send_for(7)
    last = digitiser.sent - 2 * PER_SECOND
    c.kill(chosen[0])
    need(until(listening, 30), "no other listens")
    c.start(chosen[0])
    need(until(lambda: len(listening()) == 2, 30), "the first does not listen again")
    send_for(4)
    for command in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            is_ours = str(c.root).encode() in command.with_name("environ").read_bytes()
            if is_ours and b"\0" + b"127.0.0.1:%d\0" % c.ports[chosen[0]] in command.read_bytes() and not CONTROL:
                os.kill(int(command.parent.name), signal.SIGKILL)
        except OSError:
            pass
    send_for(4)
    c.start(head)
    assert until(lambda: dish(c).get("acked", 0) > last, 90), "the feed does not go on"
    lost = [number for number in flagged_rounds(c, first) if number < last]
    assert not lost, f"{len(lost)} of the rounds from {first} to {last} are lost, from {lost[0]} to {lost[-1]}"
