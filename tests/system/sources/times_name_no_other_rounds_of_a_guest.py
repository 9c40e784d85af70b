#!/usr/bin/env python3
"""Once its host has had a second schedule, a guest refuses times, as the host does."""
# Bug: 1232
from datetime import datetime, timedelta, timezone

from support.lab.guests import GuestLab

with GuestLab() as c:
    c.cluster(3)
    c.record("--rate", 1000, "--synthetic", 1)
    c.follow("core")
    c.must("read", "--run", "core", "out", "--follow", "--to", 100)
    now = datetime.now(timezone.utc).replace(tzinfo=None)
    span = ["--from", now.isoformat(), "--to", (now + timedelta(seconds=0.1)).isoformat()]
    before = c.must("read", "--run", "core", "out", "--follow", *span)
    c.record("--rate", 1000, "--synthetic", 1)  # This keeps the schedule.
    assert before and c.must("read", "--run", "core", "out", *span) == before

    c.must("stop", "--run", "sky")
    c.record("--rate", 1000, "--synthetic", 1)
    c.follow("later")
    for guest in "core", "later":
        for done in c("read", "--run", guest, "out", *span), c("pin", "--run", guest, *span):
            assert done.returncode == 2 and b"has not kept to one schedule" in done.stderr, done
