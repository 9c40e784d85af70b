#!/usr/bin/python3
"""What a pipe has brought is logged though the pipe stays open, and SIGTERM ends the receiver."""
# Bug: 1263
import subprocess

from radio_support.packets import pcap
from support.lab import F, START, Lab, T, feed_status, until, vdif

RATE = 500
with Lab() as c:
    c.run()
    receiver = c.start("receive", [T, "receive", *c.at, "dish", "--pcap", "-", "--station", 1,
                                   "--sender", "0.0.0.0", "--start", START,
                                   "--sample-rate", RATE * F // 2], stdin=subprocess.PIPE)
    receiver.stdin.write(pcap((7148, vdif(n, RATE, b"\x05" * F)) for n in range(301))[:-9])
    receiver.stdin.flush()
    assert until(lambda: feed_status(c, "dish")["acked"] == 300), "the pipe's packets were not logged"
    receiver.terminate()
    assert receiver.wait(30) == 1
