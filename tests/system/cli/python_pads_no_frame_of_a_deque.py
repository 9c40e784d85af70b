#!/usr/bin/python3
"""A deque of frames has one that is short. Python's `feed` must refuse it, and not log zeros for the rest. With
--control it is a list."""
# Bug: 1695
import collections
import sys
from pathlib import Path

from support.lab import F, Lab, T, ok

sys.path.insert(0, str(Path(T).parent / "python"))
import tidelock  # noqa: E402

FRAMES = (list if "--control" in sys.argv else collections.deque)([b"a" * F, b"b" * 100])

with Lab() as c:
    c.run()
    try:
        print("acked", tidelock.connect(c.dir).feed("dish", FRAMES))
    except tidelock.BadInput as error:
        print(error)
    logged = ok(c("read", "--feed", "dish"))
    print(logged.count(0), "bytes that were never given are logged")
    sys.exit(int(0 in logged))
