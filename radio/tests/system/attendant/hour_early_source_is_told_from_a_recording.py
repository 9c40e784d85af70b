#!/usr/bin/python3
"""One source of three begins an hour before round 0, in real time. It is a rehearsal's recording, in a run that starts
now, and must not be flagged. In `late` it is declared live, in a run that was submitted late, and must be."""
# Bug: 2300
# Cases: late
import sys
import time

from radio_support.early_source import flagged_of_early_source

if "late" in sys.argv:
    sys.exit(int(flagged_of_early_source(start=int(time.time()) - 86400, early_s=3600, is_live=True) == 0))
sys.exit(int(flagged_of_early_source(start=int(time.time()), early_s=3600, watch_s=60) > 0))
