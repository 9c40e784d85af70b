#!/usr/bin/python3
"""Tomorrow's night is rehearsed in real time. One recording of three begins an hour early, and is waited for."""
# Bug: 2301
import time

from radio_support.early_source import flagged_of_early_source

assert flagged_of_early_source(start=int(time.time()) + 86400, early_s=3600) == 0
