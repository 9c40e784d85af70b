#!/usr/bin/python3
"""Frames are given as pairs of a header and a payload, and one payload is short. In `sequence` a short frame is in a
class that has only a length and items. Python's `feed` must refuse them, and not log zeros for the rest.
With --control they are whole."""
# Bug: 1929
# Cases: sequence
import sys
from pathlib import Path

from support.lab import F, Lab, T, ok

sys.path.insert(0, str(Path(T).parent / "python"))
import tidelock  # noqa: E402

HALF = b"a" * (F // 2)
PAIRS = [(HALF, HALF), (HALF, HALF if "--control" in sys.argv else b"b" * 10)]


class Frames:
    def __len__(self):
        return len(PAIRS)

    def __getitem__(self, index):
        return b"".join(PAIRS[index])


with Lab() as c:
    c.run()
    try:
        print("acked", tidelock.connect(c.dir).feed("dish", Frames() if "sequence" in sys.argv else PAIRS))
    except tidelock.BadInput as error:
        print(error)
    logged = ok(c("read", "--feed", "dish"))
    print(logged.count(0), "bytes that were never given are logged")
    sys.exit(int(0 in logged))
