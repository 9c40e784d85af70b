#!/usr/bin/env python3
"""A program that meets another version of a folder names both, and leaves it as it is.

A guest begins after round 0. Its record then has fields that 5a247431 does not know, and that decide its bytes.

With LAST_RELEASE=PROGRAM that release is started on the folder for a moment, as by an operator who goes back, and then
this one again. Right: it refuses the folder, and the guest audits as identical. Seen: it may fail the guest as "not
deterministic", and drops those fields, so that this release too says `different`, for good.

Without that program, the folder's label must have another format than those that it wrote, in
tests/support/kept, and a later one than 0327ea23's. With --control this release is started in its place."""
# Bug: 1945
import os
import sys
import tarfile
import time

from support.lab import T, power_off, runs, said, unpack, until
from support.lab.guests import RECORDING, GuestLab, two_paths

OTHER = T if "--control" in sys.argv else os.environ.get("LAST_RELEASE")


def format_of(label):
    return unpack(label[4:len(label) // 2])[0]


def switch_off(c):
    power_off(c)
    time.sleep(2)  # Its agents follow it.


with GuestLab() as c:
    c.graph.write_text(RECORDING)
    c.run("--name", "sky")
    c.feed_to(2000)
    c.must("submit", c.file("late", two_paths(64)), "--feeds-of", "sky", "--from", 1000)
    c.feed_to(2100, "late")
    switch_off(c)
    if not OTHER:
        theirs = []
        for name in "guests", "guests-5":
            with tarfile.open(f"tests/support/kept/{name}.tar.xz") as kept:
                theirs.append(format_of(kept.extractfile("night/m0/label").read()))
        ours = format_of((c.dir / "m0/label").read_bytes())
        print(f"the folder has format {ours}, and 5a247431 and 0327ea23 read {theirs}")
        sys.exit(int(ours <= max(theirs)))
    other = c.start("other", [OTHER, "run", c.graph, "--name", "sky", *c.at])
    until(lambda: other.poll() is not None, 10)
    switch_off(c)
    c.run("--name", "sky")
    audit = c("audit", "--run", "late", "--to", 1500, timeout=120)
    print("runs:", runs(c), "audit:", audit.stdout.decode() or said(audit))
    sys.exit(int(audit.returncode != 0))
