#!/usr/bin/env python3
"""A loss, since bugs 252 and 509 were fixed. docs/promises.md: input is acknowledged only once it is durable, and "other bytes for an acknowledged round are
refused"; bug 505: a second file that is not told where round 0 is must not exit 0 with its samples dropped or misplaced.

A run has --retain. One VDIF file is fed, and its first rounds are trimmed. The next file of the stream is fed by the same command. Like nearly
every file, it begins in the middle of a second, so its first round is flags. `feed` takes that to mean that its antenna was silent while others logged flags, and
skips all that is trimmed. It exits 0, and none of the file is in the log. With OFFSET=0 the file begins on a second, and is refused."""
# Bug: 603
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, FIRST, SECOND = 1000, 40000, 3000
offset = int(os.environ.get("OFFSET", 300))
with Lab() as c:
    c.graph.write_text(GRAPH.replace("rate = 2000", "rate = 20000")); c.run("--retain", 1000, "--checkpoint-every", 1000)
    def feed(frames, value): return c("feed", "dish", "--vdif", "--sample-rate", PER_SECOND * F // 2, input=b"".join(vdif(n, PER_SECOND, value * F) for n in frames))
    ok(feed(range(FIRST + offset), b"\x05"), "the first file")
    need(until(lambda: c("read", "--feed", "dish", "--from", 2 * SECOND).returncode != 0, 60), "nothing was trimmed")
    done = feed(range(FIRST + offset, FIRST + offset + SECOND), b"\x06")
    print("the second file: exit", done.returncode, done.stdout[-60:], done.stderr, "; the feed ends at", end := feed_status(c, "dish")["acked"])
    sys.exit(int(done.returncode == 0 and end < FIRST + offset + SECOND))
