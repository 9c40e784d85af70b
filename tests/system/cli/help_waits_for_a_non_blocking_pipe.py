#!/usr/bin/env python3
"""U14: exit code 0 means done. `--help` and `--version` write to a pipe that is full for a moment, and does not block.
Their text must arrive. With --control the pipe blocks."""
# Bug: 2018
import os
import subprocess
import sys

from support.lab import T, tl, until

for option in "--help", "--version":
    reading, writing = os.pipe()
    os.set_blocking(writing, False)
    filler = os.write(writing, bytes(1 << 20))
    os.set_blocking(writing, "--control" in sys.argv)
    command = subprocess.Popen([T, option], stdout=writing)
    os.close(writing)
    until(lambda: command.poll() is not None, 5)
    if os.fdopen(reading, "rb").read()[filler:] != tl(option).stdout:
        sys.exit(f"{option} exits {command.wait()}, and its text is lost")
