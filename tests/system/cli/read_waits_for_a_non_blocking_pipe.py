#!/usr/bin/env python3
"""`read` gives all its frames to a pipe that somebody has made non-blocking, however slowly that is emptied."""
# Bug: 1389
import os
import select
import subprocess
import sys
import time

from support.lab import F, Lab, feed, need, ok, until

ROUNDS = 3 * 2 ** 20 // F
with Lab() as c:
    c.run("--rate", "max")
    feed(c, os.urandom(ROUNDS * F), 0)
    need(until(lambda: c.saved() >= ROUNDS), "not saved")
    plain = c("read", "out", "--to", ROUNDS)
    ours, theirs = os.pipe()
    os.set_blocking(theirs, False)
    reader = subprocess.Popen(plain.args, stdout=theirs)
    os.close(theirs)
    select.select([ours], [], [])
    time.sleep(1)
    got = os.fdopen(ours, "rb").read()
    sys.exit(int(reader.wait() != 0 or got != ok(plain, "read")))
