#!/usr/bin/env python3
"""Guests and replays that 5a247431 began after round 0 resume and audit as identical, and its pins keep their rounds.

tests/support/kept/guests.tar.xz is what `leave_behind` made with that program, and guests-5.tar.xz with 0327ea23.
The argument `pack` makes one afresh."""
# Bug: 1230
# Cases: KEPT=guests-5
import os
import subprocess
import sys
import tempfile
import time

from support.lab import power_off, tl, until
from support.lab.guests import RECORDING, GuestLab, two_paths

SKY = ["--name", "sky", "--retain", 4000, "--checkpoint-every", 100]
SPAN = ["--from", 1000, "--to", 1500]
KEPT = os.environ.get("KEPT", "guests") + ".tar.xz"
INNER = ["--from", 1100, "--to", 1500]


def leave_behind(c: GuestLab) -> None:
    c.run(*SKY)
    c.feed_to(4000)
    c.follow("late", "--from", 1000, "--to", 1001)
    c.follow("twin", *SPAN)
    c.follow("core")
    c.must("replay", "--run", "sky", "--name", "again", "--graph", c.file("again", two_paths(64)), *INNER)
    for pin in ("twin", "start", 1000, 1500), ("core", "burst", 3000, 3200), ("core", "transit", 20000, 20200):
        assert c.pin(*pin).returncode == 0
    assert c.pin("sky", "lead", 800, 1000).returncode == 0
    c.trim_past(4000, "core")
    c.feed_to(15000, "core")
    time.sleep(15)  # Until those that have ended are closed.
    power_off(c)
    subprocess.run(["tar", "-cSJf", KEPT, "--exclude=sockets", "--exclude=0.tmp", "-C", c.root, "night"],
                   check=True)


def go_on(c: GuestLab) -> None:
    subprocess.run(["tar", "-xf", f"tests/support/kept/{KEPT}", "--no-same-owner", "-C", c.root], check=True)
    c.run(*SKY)
    c.fed = 15000
    c.trim_past(21000, "core")
    assert c.pins("sky") == ["core-burst", "core-transit", "lead", "twin-start"] and not c.has_input(17000, 17001)
    assert c.audits("core", "--from", 3000, "--to", 3200) and c.audits("core", "--from", 20000, "--to", 20200)
    assert c.audits("twin", *SPAN) and c.audits("again", *INNER)

    c.follow("late", *SPAN)
    assert c.must("read", "--run", "late", "out", "--follow", *SPAN) == c.must("read", "--run", "twin", "out", *SPAN)
    assert c.audits("late", *SPAN)
    c.must("export", c.root / "archive", "--run", "late")
    assert tl("audit", c.root / "archive", "--trust-code").stdout == b"identical\n"

    c.must("unpin", "--run", "twin", "start")
    c.must("unpin", "--run", "core", "transit")
    assert c.pins("sky") == ["core-burst", "lead"]
    assert until(lambda: not c.has_input(1000, 1500)) and c.has_input(3000, 3200)


tempfile.tempdir = "/dev/shm"  # An agent that finds so many files syncs their file system, with all that others wrote.
with GuestLab() as lab:
    os.environ["XDG_CONFIG_HOME"] = str(lab.root / "config")
    lab.graph.write_text(RECORDING)
    (leave_behind if "pack" in sys.argv else go_on)(lab)
