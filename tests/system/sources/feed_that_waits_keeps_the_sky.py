#!/usr/bin/python3
"""A feed takes nothing for several times --hold. All that is sent meanwhile is in its log afterwards.

By default the power fails, etcd is lost, and the head stays off after `recover`. With `follower` another does.
`copies`: one of four whole copies stays off after a power cut. `two`: only two of five machines are left.
`etcd`: the head dies while etcd is down. With `receiver` or `agent`, that is killed while two machines wait.
`late`: that agent returns only after the feed has opened elsewhere. `at-once`: as `receiver`, at any moment."""
# Bug: 1965
# Cases: follower, standby, copies, two, etcd, receiver, agent, late, at-once
import os
import shutil
import signal
import sys
import time
from pathlib import Path

from support.lab import (PER_SECOND, RECEIVE, Digitiser, Lab, cluster_with_ports, dish, flagged_rounds, need, ok,
                         power_off, steady, until, write_graph)
from support.lab.digitiser import first_unkept

CASE = sys.argv[1] if sys.argv[1:] else "head"
HOLD = 2


def listens(name):
    return f"0100007F:{c.ports[name]:04X} " in Path("/proc/net/udp").read_text()


def send_for(seconds):
    end = digitiser.sent + seconds * PER_SECOND
    need(until(lambda: digitiser.sent >= end, 60), "the digitiser stands still")


def await_last_second():
    """A second dies with its receiver until 64 packets of the next have come. Says how many have been sent by now."""
    def look():
        receivers = dish(c).get("receivers", [])
        kept = [each["unlogged"][1] for each in receivers if each["machine"] == head and each["unlogged"]]
        return (sent := digitiser.sent) <= max(kept, default=0) + PER_SECOND and sent
    assert (sent := until(look)), "the receiver holds back more than a second"
    return sent


with Lab() as c:
    has_standby = CASE in ("standby", "etcd")
    cluster_with_ports(c, 5)
    write_graph(c, f"{RECEIVE} --hold {HOLD}", standby=has_standby)
    ok(c("submit", c.graph, "--machines", 5))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    if CASE == "copies":
        c.kill(until(lambda: dish(c))["machines"][-1])
        need(until(lambda: (feed := dish(c)) and feed["open"] and len(feed["machines"]) == 4, 60), "no four copies")
    need(until(lambda: dish(c).get("acked", 0) > max(PER_SECOND, digitiser.sent - PER_SECOND), 60), "no samples")
    need(before := steady(c) if has_standby else until(lambda: dish(c)), "no standby")
    head, *followers = before["machines"]
    first = before["acked"]
    if CASE in ("two", "receiver", "agent", "late", "etcd", "at-once"):
        away = ["etcd", head] if CASE == "etcd" else followers[1:]
        power_off(c, away)
    else:
        away = [followers[0] if CASE == "follower" else head]
        back = [name for name in before["machines"] if name not in away]
        power_off(c)
        need(until(lambda: not any(map(listens, c.machines))), "a receiver outlives its agent")
        if CASE != "copies":
            shutil.rmtree(c.root / "etcd")
        for name in "etcd", *back:
            c.start(name)
        if CASE != "copies":
            ok(c("recover", "--machines", 4, timeout=90))
        assert until(lambda: sum(map(listens, back)) >= 1 + has_standby, 30), "nobody listens while the feed waits"
        send_for(2)
        first = digitiser.sent
    send_for(4 * HOLD)
    unheard = range(0)
    if CASE in ("receiver", "agent", "at-once"):
        unkept = first_unkept(digitiser.sent) if CASE == "at-once" else await_last_second() - PER_SECOND
        if CASE == "agent":
            c.kill(head)
        else:
            os.kill(before["source_pid"], signal.SIGKILL)
        time.sleep(.05)
        if CASE == "agent":
            c.start(head)
        assert until(lambda: dish(c).get("source_pid") not in (None, 0, before["source_pid"]), 30), "no new receiver"
        send_for(2)
        unheard = range(unkept, digitiser.sent)
        send_for(2 * HOLD)
    if CASE != "etcd":
        need(until(lambda: dish(c))["acked"] < digitiser.sent - 3 * HOLD * PER_SECOND, "the feed has not waited")
    if CASE == "late":
        died = await_last_second()
        c.kill(head)
        for name in away:
            c.start(name)
        need(until(lambda: (feed := dish(c)) and feed["open"] and feed["machines"][0] != head, 60), "it stays closed")
        need(until(lambda: any(map(listens, followers)), 30), "no new receiver")
        send_for(2)
        unheard, away = range(died - PER_SECOND, digitiser.sent), [head]

    for name in away[:1]:
        c.start(name)
    end = digitiser.sent + 4 * PER_SECOND
    assert until(lambda: dish(c).get("acked", 0) > max(end, digitiser.sent - PER_SECOND), 90), c.status()
    lost = [number for number in flagged_rounds(c, first) if number not in unheard]
    assert not lost, f"{len(lost)} rounds are lost, from {lost[0]} to {lost[-1]}; the wait was from {first} to {end}"
    running = [name for name in c.machines if name in c.procs]
    assert until(lambda: not any(any((c.root / name).glob("streams/*/*-*-*")) for name in running)), "a spool is left"
