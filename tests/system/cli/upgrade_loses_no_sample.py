#!/usr/bin/python3
"""docs/deploy.md, "Upgrading" and "Changing the key", while a digitiser sends. No round is flagged.

The other release is a copy of the program with the next wire version. One machine is off throughout, and comes back
with what it had. `back`: the new release is taken back. `key`: the key is changed too."""
# Cases: back, key
# Cores: 3
import os
import sys
import time

from support.lab import (PER_SECOND, RECEIVE, Digitiser, dish, etcdctl, flagged_rounds, need, ok, steady, until,
                         write_graph)
from support.lab.releases import ReleaseLab

CASE = sys.argv[1] if sys.argv[1:] else "upgrade"
RETAIN = 1_000_000


def stored():
    files = {path: path.read_bytes() for name in on for folder in ("plans", "runs")
             for path in (c.root / name / folder).rglob("*") if path.is_file()}
    return files, ok(etcdctl(c, "get", "/tidelock/cluster", "--hex"))


def refuses(words, why):
    refusal = c(*words)
    assert refusal.returncode != 0 and why in refusal.stderr.decode(), refusal


with ReleaseLab() as c:
    c.begin(4)
    old, new = c.program, c.next_release()
    old_key, new_key, third_key = (c.root / name for name in ("key", "new.key", "third.key"))
    for key in new_key, third_key:
        key.write_bytes(os.urandom(32))
    write_graph(c, f"{RECEIVE} --hold 4", standby=True)
    ok(c("submit", c.graph, "--machines", 4, "--retain", RETAIN))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no source")
    digitiser = Digitiser(c)
    need(before := steady(c, 90), "it does not settle")
    first = digitiser.sent
    off = next(name for name in c.machines if name not in (before["machines"][0], before["standby"]))
    on = c.switch_off(off)

    began = time.time()
    ok(c("pause"), "pause")
    assert [c.procs[name].wait(60) for name in on] == [1] * len(on)
    refuses(["status"], "paused")
    paused = stored()
    for name in on:
        c.restart(name, new)
    for name in on:
        c.await_log(name, "this agent waits: the cluster is paused")
    assert stored() == paused, "an agent has written during the pause"
    refuses(["pause", "--undo", "--wait", 2], "wire version mismatch")

    if CASE == "back":
        need(etcdctl(c, "put", "/tidelock/cluster", "noise").returncode == 0, "put")
        assert until(lambda: b"noise" not in etcdctl(c, "get", "/tidelock/cluster").stdout), "it was not put back"

    c.program = old if CASE == "back" else new
    if CASE == "key":
        for _ in range(2):
            ok(c("key", "change", "--to", new_key), "key change")
        refuses(["status"], "wrong key")
        c.at[-1] = str(new_key)
    for name in on if CASE != "upgrade" else []:
        c.restart(name)
    ok(c("pause", "--undo"), "undo")
    end = digitiser.sent
    assert until(lambda: dish(c).get("acked", 0) > end, 90), c.status()
    print(f"{time.time() - began:.1f} s from `pause` until the feed had caught up")
    assert c.status()["retain"] == RETAIN

    c.restart(off, old, old_key)
    if CASE == "key":
        assert c.procs[off].wait(60) == 1
        c.await_log(off, "wrong key")
    elif CASE == "upgrade":
        c.await_log(off, "this agent waits: the cluster has wire version")
    c.restart(off)
    assert until(c.healthy, 120), c.status()
    assert b"nothing was changed" in ok(c("pause", "--undo"))
    refuses(["key", "change", "--to", third_key], "not paused")

    end = digitiser.sent
    assert until(lambda: c.saved() > end + PER_SECOND, 90)
    lost = flagged_rounds(c, first)
    assert not lost, f"{len(lost)} rounds are lost, from {lost[0]} to {lost[-1]}"
    assert ok(c("audit", "--to", end)).startswith(b"identical")
