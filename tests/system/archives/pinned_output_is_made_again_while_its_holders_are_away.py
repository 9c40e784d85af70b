#!/usr/bin/env python3
"""Promise 2, and docs/audits.md: output whose every copy is away is computed again, also within a pin.

A recording has --retain, and a pin that trimming has passed. Of seven machines, the three with its guest's output go
off. The others have the pinned input and the guest's records.

Right: the guest's rounds within the pin can be read. Seen: mostly they are not computed. With --control the recording
trims nothing."""
# Bug: 1665
import sys

from support.lab import need, power_off, status, until
from support.lab.guests import FRAME, GuestLab

CONTROL = "--control" in sys.argv
span = ["--run", "guest", "--from", 1200, "--to", 1300]

with GuestLab() as c:
    c.cluster(7)
    c.record("--rate", 4000, "--machines", 7, "--retain", 90000 if CONTROL else 3000)
    c.follow("guest")
    c.feed_to(2000, "guest")
    need(c.pin("sky", "burst", 800, 1600).returncode == 0, "pin")
    c.feed_to(4000, "guest")
    if not CONTROL:
        c.trim_past(2500, "guest")
    c.must("stop", "--run", "guest")
    need(until(lambda: all((x := status(c, run)) and not x["problems"] for run in ("sky", "guest")), 60), "not clean")
    saved = c.must("read", "out", *span)
    need(len(saved) == 100 * FRAME and c.audits("guest", *span[2:]), "those rounds cannot be run again")
    holders = {path.parts[-5] for path in c.root.glob("m*/runs/*/logs/1-*.log") if saved[:FRAME] in path.read_bytes()}
    need(len(holders) == 3, holders)

    power_off(c, holders)
    whole = until(lambda: c("read", "out", *span, timeout=10).stdout == saved, 30)
    print(f"read: {bool(whole)}; no copy of {until(lambda: status(c, 'guest'))['outputs'][0]['no_copy']}")
    sys.exit(int(not whole))
