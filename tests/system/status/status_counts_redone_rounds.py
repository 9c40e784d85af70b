#!/usr/bin/env python3
"""INTERFACE.md: "`status --json` holds at least the following", and each node has `redone`, the rounds that it has run more than once. It has no such field."""
# Bug: 102
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.run("--synthetic", 1); need(until(lambda: c.saved() > 100), "not saved")
    print("a node has:", *(node := c.status()["nodes"][0]))
    sys.exit(int("redone" not in node))
