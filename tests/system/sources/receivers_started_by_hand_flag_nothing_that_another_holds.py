#!/usr/bin/python3
"""Two receivers that a user has started get one stream. One misses a few packets, while the other, which has them, is
paused. No round may be flagged.

With `failover` the head dies meanwhile, so the next has never heard from the one that is paused. With `late` that one
stays paused until the rounds are flagged. Then it keeps the samples, and `read --kept` has them. With `done`
it wakes only when the run is done and no agent is left to compare them with the log."""
# Bug: 2700, 4102
# Cases: failover, late, done
import os
import signal
import socket
import sys
import time

from support.lab import F, FLAG, START, Lab, T, feed_status, need, ok, until, vdif

RATE, MISSED, TOTAL = 100, range(110, 115), 200 if "done" in sys.argv else 140
SAMPLES = b"\x05" * F
IS_LATE = "late" in sys.argv or "done" in sys.argv

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    def send(numbers):
        for number in numbers:
            for port in [7149] if number in MISSED else [7148, 7149]:
                wire.sendto(vdif(number, RATE, SAMPLES), ("127.0.0.1", port))
            time.sleep(1 / RATE)

    def signal_agents(number):
        for machine in c.machines:
            c.sig(machine, number)

    def acked():
        return feed_status(c, "dish")["acked"]

    c.cluster(5)
    ok(c("submit", c.graph, "--machines", 5, "--fixed-heads", *["--rounds", TOTAL] * ("done" in sys.argv)))
    for port in (7148, 7149):
        c.start(str(port), [T, "receive", *c.at, "dish", "--station", 1, "--listen", f"127.0.0.1:{port}", "--start",
                            START, "--sample-rate", RATE * F // 2, "--hold", 10 if IS_LATE else 120, "--json"])
        need(until(lambda: "listening" in (c.root / f"{port}.log").read_text()), "receive did not start")
    send(range(100))
    need(until(lambda: acked() == 100), "nothing is logged")
    if "done" in sys.argv:  # It takes the packets while nobody can ask for them.
        signal_agents(signal.SIGSTOP)
        send(range(100, TOTAL))
        need(until(lambda: f'"taken":{TOTAL}' in (c.root / "7149.log").read_text(), 60), "it has not heard all")
        c.sig("7149", signal.SIGSTOP)
        signal_agents(signal.SIGCONT)
    else:
        c.sig("7149", signal.SIGSTOP)
        if "failover" in sys.argv:
            c.kill(feed_status(c, "dish")["machines"][0])
        send(range(100, TOTAL))
    need(until(lambda: acked() >= MISSED[0], 60), "the first receiver's samples are not logged")
    is_flagged = until(lambda: acked() > MISSED[0], 60 if IS_LATE else 4)
    if "done" in sys.argv:
        need(until(lambda: (x := c.status()) and x["state"] == "done", 60), "the run does not end")
        signal_agents(signal.SIGSTOP)
        c.sig("7149", signal.SIGCONT)
        assert c.procs["7149"].wait(60) == 0
        signal_agents(signal.SIGCONT)
        os.environ["TMPDIR"] = str(c.root)
        assert "--kept" in (said := (c.root / "7149.log").read_text()), said
        assert is_flagged and until(lambda: c("read", "--feed", "dish", "--kept").stdout == SAMPLES * TOTAL, 60)
        sys.exit(0)
    c.sig("7149", signal.SIGCONT)
    need(until(lambda: acked() == TOTAL, 60), "the feed did not go on")
    if "late" not in sys.argv:
        assert ok(c("read", "--feed", "dish")) == SAMPLES * TOTAL
        sys.exit(0)

    assert is_flagged and ok(c("read", "--feed", "dish")).count(FLAG) == len(MISSED) * F
    os.environ["TMPDIR"] = str(c.root)
    assert until(lambda: "--kept" in (c.root / "7149.log").read_text())
    assert ok(c("read", "--feed", "dish", "--kept")) == SAMPLES * TOTAL
    c.sig("7149", signal.SIGTERM)
    assert c.procs["7149"].wait(60) == 0
    assert ok(c("read", "--feed", "dish", "--kept")) == SAMPLES * TOTAL
