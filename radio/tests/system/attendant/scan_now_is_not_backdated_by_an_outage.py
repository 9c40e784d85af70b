#!/usr/bin/python3
"""docs/correlator.md: `scan now` begins with the next integration. A failure costs time, and never a right answer.

Two machines of three are down for 6 s, while the senders hold their samples. After 5 s the operator gives `scan now`.
What was sampled before that must not be given to the new field. In `attendant` only that hangs, and the antennas have
logged equally far. With --control nothing fails."""
# Bug: 1922
# Cases: attendant
import contextlib
import os
import signal
import sys
import threading
import time
from pathlib import Path

from support.lab import Lab, T, feed_status, integrations, need, ok, sp, tl, until

RATE, LENGTH, FIRST_SLICE = 500, 128, 224
FRAME = bytes(range(16)) * 16
ANTENNAS = ("ant0", "ant1", "ant2")
START = int(time.time())
fails = "--control" not in sys.argv
sampled, sampling = 0, threading.Lock()


def sample(feeds):
    global sampled
    with contextlib.suppress(OSError):
        while not time.sleep(.02):
            with sampling:
                count = int((time.time() - START) * RATE) - sampled
                for feed in feeds:
                    feed.stdin.write(FRAME * count)
                sampled += count


def freeze_attendants(pid):
    with contextlib.suppress(OSError):
        if b"\0attend\0" in Path(f"/proc/{pid}/cmdline").read_bytes():
            os.kill(pid, signal.SIGSTOP)
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                freeze_attendants(int(child))


def keep_frozen(agents, thaw):
    while not thaw.wait(.002):
        for agent in agents:
            freeze_attendants(agent)


with Lab() as c:
    c.graph.write_bytes(ok(tl("correlator", "--start", time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(START)),
                              "--centre=200,-80", "--inputs", 3, "--bandwidth", 64000, "--channels", 8,
                              "--integration", LENGTH, "--control")))
    c.cluster(3)
    ok(c("submit", c.graph, "--machines", 3), "submit")
    feeds = [c.start(name, [T, "feed", *c.at, name], stdin=sp.PIPE, bufsize=0) for name in ANTENNAS]
    operator = c.start("operate", [T, "operate", *c.at], stdin=sp.PIPE, stdout=sp.PIPE, bufsize=0)
    threading.Thread(target=sample, args=[feeds], daemon=True).start()
    operator.stdin.write(b"correct ant0 gain=1\n")
    need(operator.stdout.readline() and until(lambda: c.saved() > 3 * RATE and c.healthy()), "it did not get going")
    if "attendant" in sys.argv:
        thaw = threading.Event()
        agents = [c.procs[machine].pid for machine in c.machines if fails]
        threading.Thread(target=keep_frozen, args=[agents, thaw], daemon=True).start()
        time.sleep(2)
        with sampling:
            need(until(lambda: all(feed_status(c, name)["acked"] == sampled for name in ANTENNAS)), "not logged")
            ordered_at = sampled
            print(operator.communicate(b"scan now new 210 -80\n", 60)[0].decode().strip())
        thaw.set()
    else:
        coordinator = until(c.status)["coordinator"]
        down = [machine for machine in c.machines if fails and machine != coordinator]
        for machine in down:
            c.kill(machine)
        time.sleep(5)
        ordered_at = int((time.time() - START) * RATE)
        operator.stdin.write(b"scan now new 210 -80\n")
        time.sleep(1)
        until(c.status, 20)
        time.sleep(1)
        for machine in down:
            c.start(machine)
        print(operator.communicate(timeout=60)[0].decode().strip())
    need(until(lambda: c.saved() > ordered_at + 2 * RATE, 60), "the run did not go on")
    found = integrations(ok(c("read", "visibilities")), FIRST_SLICE, LENGTH, 8, 3)
    early = [n for n, (field, sums) in found.items()
             if field == "new" and (n + 1) * LENGTH <= ordered_at and sums[4, 0, 1][1] == 16 * LENGTH]
    print(f"ordered in round {ordered_at}; {len(early)} earlier integrations have the new field, at full weight")
    sys.exit(int(bool(early)))
