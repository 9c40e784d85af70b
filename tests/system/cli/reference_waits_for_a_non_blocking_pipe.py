#!/usr/bin/env python3
"""D4: `reference` gives the bytes that a cluster does, also into a pipe that whoever shares it has made non-blocking,
as `read` does. With --control the pipe blocks."""
# Bug: 1712
import os
import select
import subprocess
import sys

from support.lab import F, GRAPH, Lab, T, need, until

with Lab() as c:
    c.graph.write_text(GRAPH.replace('"input"', '"noise"\nparams = { seed = 1 }'))
    ours, theirs = os.pipe()
    os.set_blocking(theirs, "--control" in sys.argv)
    command = subprocess.Popen([T, "reference", c.graph, "--output", "out", "--rounds", "8000"], stdout=theirs)
    os.close(theirs)
    need(select.select([ours], [], [], 60)[0], "it wrote nothing")
    until(lambda: command.poll() is not None, 3)
    with os.fdopen(ours, "rb") as pipe:
        rounds = len(pipe.read()) // F
    print(f"exit {command.wait()}, with {rounds} rounds of 8000")
    sys.exit(int(command.returncode != 0 or rounds != 8000))
