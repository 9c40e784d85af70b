#!/usr/bin/env python3
"""docs/sick-machines.md: the cluster takes work away from a machine that holds the rest back.

The simulator's tests of that pass only while its agents leave out a wait that real ones have had since 326. Here they have it."""
# Open: by timing
# Cores: 1
import os
import subprocess
import sys
from pathlib import Path

tests = Path(os.environ["TIDELOCK"]).with_name("tidelock_tests")
done = subprocess.run([tests, "--gtest_filter=*OneSick*", "--gtest_brief=1"], env=os.environ | {"TIDELOCK_SIM_AGENTS_WAIT": "1"})
sys.exit(int(done.returncode != 0))
