#!/usr/bin/env python3
"""A debugger holds a node between two rounds. The run must go on."""
# Bug: 1404
import os
import sys
from pathlib import Path

script = Path(__file__).with_name("node_held_by_a_debugger_is_replaced.py")
os.execv(sys.executable, [sys.executable, "-B", script, "between", *sys.argv[1:]])
