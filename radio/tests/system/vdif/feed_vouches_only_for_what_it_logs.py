#!/usr/bin/python3
"""`acked` and exit code 0 tell the user that a recording can be deleted, so they never cover samples that were dropped.

The later of two files is fed first, which flags the rounds of the earlier. Then that is fed: alone, or with `onward`
followed by more, which must be logged all the same."""
# Bug: 1206
# Cases: onward
import sys

from support.lab import F, FLAG, START, Lab, ok, vdif

RATE = 500
with Lab() as c:
    def feed(frames):
        recording = b"".join(vdif(n, RATE, b"\x05" * F) for n in frames)
        return c("feed", "dish", "--vdif", "--start", START, "--sample-rate", RATE * F // 2, input=recording)

    c.run()
    for _ in range(2):
        assert ok(feed(range(1000, 2000))).endswith(b"acked 2000\n")
    end = 3000 if "onward" in sys.argv else 1000
    done = feed(range(end))
    assert (done.returncode, done.stdout) == (1, b"") and b"from 0 to 999" in done.stderr, done
    assert ok(c("read", "--feed", "dish")) == FLAG * F * 1000 + b"\x05" * F * (max(end, 2000) - 1000)
