#!/usr/bin/python3
"""SIGTERM comes while packets wait behind a gap for the one that is missing. They must be logged all the same.

It goes to `tidelock receivers`, or with `by_hand` to a receiver that a user has started. With `full` its agent is off
and the disk has less than its margin free; then the machine restarts, and its memory is gone."""
# Bug: 2701
# Cases: by_hand, full
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

from support.lab import F, FLAG, START, Lab, T, feed_status, need, ok, until, vdif, write_graph

RATE, MISSING, TOTAL = 100, 120, 150
SAMPLES = b"\x05" * F
OPTIONS = ["--listen", "127.0.0.1:7148", "--station", 1, "--start", START, "--sample-rate", RATE * F // 2,
           "--patience", .05 if "full" in sys.argv else 60]

if "full" in sys.argv and not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    def send(numbers):
        for number in numbers:
            if number != MISSING:
                wire.sendto(vdif(number, RATE, SAMPLES), ("127.0.0.1", 7148))

    def start_receiver():
        listened = said().count("listening")
        c.start("receiver", [T, "receive", *c.at, "dish", *OPTIONS] if "by_hand" in sys.argv else
                [T, "receivers", "--dir", c.root / "m0"])
        need(until(lambda: said().count("listening") > listened), "it does not listen")

    (log := c.root / "receiver.log").touch()
    said = log.read_text
    (disk := c.root / "m0").mkdir(0o700)
    if "full" in sys.argv:
        need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "d", disk]).returncode == 0, "mount")
    if "by_hand" not in sys.argv:
        write_graph(c, "exec tidelock receive " + " ".join(map(str, OPTIONS)), frame=F, rate=RATE)
    c.cluster(0)
    c.graph.write_text(c.graph.read_text().replace('stage = "input"', 'stage = "input"\nmachine = "m0"'))
    for name in "m0", "m1":
        c.agent(name, post=["--no-receivers"])
    ok(c("submit", c.graph, "--machines", 2))
    start_receiver()
    send(range(100))
    need(until(lambda: feed_status(c, "dish")["acked"] == 100), "nothing is logged")
    if "full" in sys.argv:
        c.kill("m0")
    send(range(100, TOTAL))
    c.procs["receiver"].send_signal(signal.SIGTERM)
    assert c.procs["receiver"].wait(60) == 0, said()
    if "full" in sys.argv:
        for memory in Path("/dev/shm").glob("tidelock-*/folder"):
            if os.path.islink(memory) and memory.readlink() == disk:
                shutil.rmtree(memory.parent)
        c.start("m0")
    start_receiver()
    send(range(TOTAL, TOTAL + 100))
    if "full" not in sys.argv:
        c.procs["receiver"].send_signal(signal.SIGTERM)
    assert until(lambda: (feed_status(c, "dish") or {}).get("acked", 0) >= TOTAL, 60), "the feed does not go on"
    logged = ok(c("read", "--feed", "dish", "--to", TOTAL))
    assert logged == SAMPLES * MISSING + FLAG * F + SAMPLES * (TOTAL - MISSING - 1), logged.count(FLAG) // F
    if "full" in sys.argv:
        for name in list(c.procs):
            c.kill(name)
        subprocess.run(["umount", "-l", disk])
