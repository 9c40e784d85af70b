#!/usr/bin/python3
"""A list of frames, as read from a file or a socket, has one that is short. Python's `feed` must refuse it, as the
command does, and not log zeros for the rest. With --control the same bytes are given joined."""
# Bug: 1627
import sys
from pathlib import Path

from support.lab import F, Lab, T, ok

sys.path.insert(0, str(Path(T).parent / "python"))
import tidelock  # noqa: E402

FRAMES = [b"a" * F, b"b" * 100]

with Lab() as c:
    c.run()
    try:
        print("acked", tidelock.connect(c.dir).feed("dish", b"".join(FRAMES) if "--control" in sys.argv else FRAMES))
    except tidelock.BadInput as error:
        print(error)
    logged = ok(c("read", "--feed", "dish"))
    print(logged.count(0), "bytes that were never given are logged")
    sys.exit(int(0 in logged))
