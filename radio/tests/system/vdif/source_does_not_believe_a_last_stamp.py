#!/usr/bin/python3
"""A source replays a recording, or a `capture`, whose last frame lies 25 after the one before. Its stamp may be
damaged, so it is not logged, and status names the two options that settle it."""
# Bug: 610
# Cases: capture
import sys

from radio_support.packets import pcap
from support.lab import F, GRAPH, START, Lab, feed_status, ok, until, vdif

RATE, LAST = 50, 75
FRAMES = [vdif(number, RATE, b"\x05" * F) for number in (*range(RATE), LAST)]

with Lab() as c:
    night = c.root / "recording"
    is_capture = "capture" in sys.argv
    night.write_bytes(pcap((7148, frame) for frame in FRAMES) if is_capture else b"".join(FRAMES))
    command = f"receive --pcap {night}" if is_capture else f"feed --vdif --from {{from}} < {night}"
    source = f"tidelock {command} --start {START} --sample-rate {RATE * F // 2}"
    c.graph.write_text(GRAPH.replace('stage = "input"', f'stage = "input"\nsource = "{source}"'))
    c.run()
    until(lambda: feed_status(c, "dish")["acked"] > RATE or "--until" in str(c.status()["problems"]), 60)
    assert ok(c("read", "--feed", "dish")) == b"\x05" * F * RATE
    assert until(lambda: f"--until {LAST + 1}" in str(c.status()["problems"]), 60), c.status()["problems"]
