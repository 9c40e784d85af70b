#!/usr/bin/env python3
"""A command's text arrives whole, also if its pipe is full and whoever shares that has made it non-blocking."""
# Bug: 1712
import contextlib
import os
import subprocess
import sys

from support.lab import Lab, T, ok, tl, until

with Lab() as c:
    text = ok(tl("check", c.graph))
    ours, theirs = os.pipe()
    os.set_blocking(theirs, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(theirs, bytes(4096))
    command = subprocess.Popen([T, "check", c.graph], stdout=theirs)
    os.close(theirs)
    until(lambda: command.poll() is not None, 2)
    with os.fdopen(ours, "rb") as pipe:
        got = pipe.read().lstrip(b"\0")
    print(f"exit {command.wait()}, with {len(got)} bytes of {len(text)}")
    sys.exit(int(command.returncode != 0 or got.splitlines()[:1] != text.splitlines()[:1]
                 or got.count(b"\n") != text.count(b"\n")))
