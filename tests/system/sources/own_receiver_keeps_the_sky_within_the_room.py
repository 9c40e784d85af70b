#!/usr/bin/python3
"""All agents pause for four times the --hold of a receiver that a user has started. It loses nothing.

With `killed`, another takes its spool over. With `full`, its disk has too little room, and is not filled."""
# Bug: 1965
# Cases: killed, full
import os
import signal
import subprocess
import sys

from support.lab import (FRAME, PER_SECOND, Digitiser, Lab, T, dish, flagged_rounds, need, ok, until)
from support.lab.digitiser import first_unkept

HOLD, MIB = 2, 1 << 20
SMALL_DISK = ["unshare", "-m", "sh", "-c", 'mount -t tmpfs -o size=258m none "$TMPDIR" && exec "$@"', "sh"]


def send_for(seconds):
    end = digitiser.sent + seconds * PER_SECOND
    need(until(lambda: digitiser.sent >= end, 60), "the digitiser stands still")


with Lab() as c:
    c.graph.write_text(f'[defaults]\nframe = {FRAME}\n[[node]]\nname = "dish"\nstage = "input"\n'
                       '[[output]]\nname = "out"\nfrom = "dish"\n')
    c.cluster(3)
    ok(c("submit", c.graph, "--machines", 3))
    (scratch := c.root / "scratch").mkdir()
    wrapper = ["env", f"TMPDIR={scratch}", *SMALL_DISK * ("full" in sys.argv)]
    if subprocess.run([*wrapper, "true"]).returncode != 0:
        sys.exit(77)
    c.ports = {"receiver": 14000}
    receiver = c.start("receiver", [*wrapper, T, "receive", *c.at, "dish", "--listen", "127.0.0.1:14000",
                                    "--start", "2020-01-01T00:00:00", "--sample-rate", PER_SECOND * FRAME,
                                    "--station", 0, "--hold", HOLD])
    said = (c.root / "receiver.log").read_text
    need(until(lambda: "listening" in said(), 60), "it does not listen")
    digitiser = Digitiser(c)
    need(until(lambda: dish(c).get("acked", 0) > PER_SECOND, 60), "no samples")
    for name in c.machines:
        c.sig(name, signal.SIGSTOP)
    send_for(4 * HOLD)
    unheard = range(0)
    if "killed" in sys.argv:
        died = digitiser.sent
        c.kill("receiver")
        receiver = c.start("receiver")
    if "full" in sys.argv:
        disk = os.statvfs(f"/proc/{receiver.pid}/root{scratch}")
        assert 256 * MIB <= disk.f_bavail * disk.f_frsize < 258 * MIB
        assert "no room to spare" in said()
    for name in c.machines:
        c.sig(name, signal.SIGCONT)
    if "killed" in sys.argv:
        need(until(lambda: said().count("listening") == 2, 60), "it does not listen again")
        unheard = range(first_unkept(died), digitiser.sent)
    assert until(lambda: dish(c).get("acked", 0) > digitiser.sent - PER_SECOND // 2, 60), said()
    if "full" in sys.argv:
        unheard = range(digitiser.sent)
    send_for(1)
    receiver.terminate()
    assert receiver.wait(60) == 0, said()
    assert [number for number in flagged_rounds(c, 0) if number not in unheard] == []
    assert list(scratch.glob("tidelock-spool-*/*")) == []
