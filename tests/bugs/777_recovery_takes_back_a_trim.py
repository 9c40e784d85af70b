#!/usr/bin/env python3
"""A trim that status has shown stands, whatever becomes of etcd.

In this seed of the simulator a stopped run's output is trimmed to round 35. etcd is put back, and recovered with one machine away. It then starts at round 17."""
# Open: by timing
# Cores: 1
import os
import subprocess
import sys
from pathlib import Path

simulator = Path(os.environ["TIDELOCK"]).with_name("tidelock_sim")
sys.exit(int(subprocess.run([simulator, "--operators", "--shifts", "--seed", "1104133"]).returncode != 0))
