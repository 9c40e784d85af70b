#!/usr/bin/python3
"""A guest whose graph has no `start` counts rounds as its recording does. So, as in a `switch`, it may be followed by a
guest of another recording with the same start, and by none of one with another."""
# Bug: 2904
import time

from support.lab.guests import FRAME, GuestLab, two_paths

with GuestLab() as c:
    c.cluster(3)
    now = int(time.time())
    for name, start in ("sky", now), ("same", now), ("other", now - 1):
        graph = c.file(name, f"rate = 100\ndefaults = {{ frame = {FRAME}, params = {{ start = {start} }} }}\n"
                             'node = [{ name = "dish", stage = "input" }]\n')
        c.must("submit", graph, "--machines", 3)
    c.follow("first")
    c.feed_to(100, "first")

    heir = "submit", c.file("heir", two_paths(64)), "--after", "first", "--feeds-of"
    refusal = c(*heir, "other")
    assert refusal.returncode == 2 and b"has another start or rate" in refusal.stderr, refusal
    c.must(*heir, "same")
