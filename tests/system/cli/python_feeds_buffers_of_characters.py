#!/usr/bin/python3
"""Python's `feed` takes bytes or an array of whole frames.

Two whole frames, in which some samples are 0, are in a buffer of ctypes, as a digitiser's C library fills it. In the
case `rows` each is an array of strings of one length. They must be logged. With --control no sample is 0."""
# Bug: 2012
# Cases: rows
import ctypes
import sys
from pathlib import Path

import numpy as np

from support.lab import F, Lab, T, ok

sys.path.insert(0, str(Path(T).parent / "python"))
import tidelock  # noqa: E402

FRAME = (b"abcd" if "--control" in sys.argv else b"abc\0") * (F // 4)
given = [np.frombuffer(FRAME, "S4")] * 2 if "rows" in sys.argv else ctypes.create_string_buffer(FRAME * 2, 2 * F)

with Lab() as c:
    c.run()
    try:
        print("acked", tidelock.connect(c.dir).feed("dish", given))
    except tidelock.BadInput as error:
        print(error)
    sys.exit(int(ok(c("read", "--feed", "dish")) != FRAME * 2))
