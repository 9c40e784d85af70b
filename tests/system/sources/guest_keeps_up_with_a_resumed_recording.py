#!/usr/bin/env python3
"""A recording of live input keeps to UTC, though it was resumed far behind that, and so does a guest from now."""
# Bug: 1322
import time

from support.lab import status, until
from support.lab.guests import RECORDING, GuestLab

RATE = 100
START = int(time.time()) - 600


def has_saved(c: GuestLab, end: int) -> bool:
    c.feed_to(int((time.time() - START) * RATE))
    return bool(status(c, "core")["outputs"][0]["saved"] > end)


with GuestLab() as lab:
    lab.cluster(3)
    sky = lab.file("sky", f"rate = {RATE}\n" + RECORDING.replace("{ frame", f"{{ params.start = {START}, frame"))
    lab.must("submit", sky)
    lab.feed_to(10)
    lab.must("stop")
    lab.must("submit", sky)
    lab.feed_to(300 * RATE)
    time.sleep(1)
    assert status(lab, "sky")["nodes"][0]["round"] < 200 * RATE, "input that is not live keeps its pace"
    lab.feed_to(now := int((time.time() - START) * RATE))
    lab.follow("core", "--from", "now")
    assert until(lambda: has_saved(lab, now + RATE), 60)
