#!/usr/bin/python3
"""While a feed waits, an operator starts a receiver for the wrong station, sees that, kills it, and starts the right
one. Only that one ever reaches the log, so the log has no samples of the other station.

With --control the first receiver is killed before it has a spool."""
# Bug: 2030
import os
import socket
import sys
import time
from pathlib import Path

from support.lab import (FLAGGED, FRAME, PER_SECOND, Digitiser, Lab, T, dish, frame, need, ok, port, power_off, until)

OTHER = b"\x55" * FRAME


class TwoStations(Digitiser):
    other = socket.socket(type=socket.SOCK_DGRAM)

    def packet(self, number):
        own = super().packet(number)
        self.other.sendto(own[:12] + b"\1" + own[13:32] + b"\xd5" * FRAME, ("127.0.0.1", other_port))
        return own


def receive(station, at):
    c.start("receiver", [T, "receive", *c.at, "dish", "--listen", f"127.0.0.1:{at}", "--station", station, "--hold", 4,
                         "--start", "2020-01-01T00:00:00", "--sample-rate", PER_SECOND * FRAME],
            env=os.environ | {"TMPDIR": str(c.root)})
    need(until(lambda: f"0100007F:{at:04X} " in Path("/proc/net/udp").read_text()), "it does not listen")


with Lab() as c:
    c.graph.write_text(c.graph.read_text().replace("frame = 256", f"frame = {FRAME}"))
    c.cluster(5)
    ok(c("submit", c.graph, "--machines", 5))
    need(until(c.healthy, 60), "the run does not start")
    away = until(lambda: dish(c))["machines"][2:]
    power_off(c, away)
    c.ports, other_port = {"own": port()}, port()
    receive(1, other_port)
    digitiser = TwoStations(c)
    if "--control" not in sys.argv:
        until(lambda: len(list(c.root.glob("tidelock-spool-*/*/*"))) > 4, 30)
    c.kill("receiver")
    receive(0, c.ports["own"])
    time.sleep(1)
    for name in away:
        c.start(name)
    end = digitiser.sent + 2 * PER_SECOND
    need(until(lambda: dish(c).get("acked", 0) > end, 60), "the feed does not go on")
    log = ok(c("read", "--feed", "dish"))
    frames = [log[at:at + FRAME] for at in range(0, len(log), FRAME)]
    wrong = [each for number, each in enumerate(frames) if each not in (frame(number), FLAGGED)]
    assert not wrong, f"a receiver with --station 0 logged {len(wrong)} wrong rounds, {wrong.count(OTHER)} of station 1"
