#!/usr/bin/env python3
"""Promise S8: `drain` returns when nothing depends on the machine.

One round of a feed decays on its three disks. A machine that joins afterwards copies the other rounds while m2 is off.
It has nothing of the lost round, so it can be drained once m2 is back. The damaged records stay where they are."""
# Bug: 2400
import os
import sys

from support.lab import F, Lab, bytes_in, decay, feed, log_files, need, said, until

ROUNDS, LOST, RECORD = 1000, 100, F + 8


def copies():
    return [file for m in c.machines for file in log_files(c.root / m)
            if file.name.endswith("-0.log") and bytes_in([file]) > (LOST + 1) * RECORD]


def is_lost():
    decay(copies(), frames[LOST * F:][:F])
    return c("read", "--feed", "dish") and "has lost every copy" in str(c.status())


with Lab() as c:
    frames = os.urandom(ROUNDS * F)
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3, "--rate", "max", "--rounds", ROUNDS).returncode == 0, "submit")
    feed(c, frames, 0)
    need(until(lambda: (x := c.healthy()) and x["state"] == "done", 60), "not done")
    need(until(is_lost, 90), "it is not lost")
    damaged = copies()
    assert len(damaged) >= len(c.machines), "a damaged copy has been deleted"
    c.agent("m3")
    c.kill("m2")
    need(until(lambda: bytes_in(log_files(c.root / "m3")) >= (ROUNDS - 1) * RECORD, 90), "m3 has no copy")
    c.start("m2")

    drain = c("drain", "m3", timeout=120)
    print("drain:", drain.returncode, said(drain))
    c.kill("m3")
    rest = c("read", "--feed", "dish", "--from", LOST + 1).stdout
    sys.exit(int(drain.returncode != 0 or rest != frames[(LOST + 1) * F:] or not all(f.exists() for f in damaged)))
