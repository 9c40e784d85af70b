#!/usr/bin/python3
"""A night begins 2 s before the leap second that ended 2016. On either side of that, --from and --to must give what
was sampled at the times that they say."""
# Bug: 1973
import sys

import numpy as np

from support.lab import Lab, ok, tl

SECOND = 1000 * 128  # Bytes.
SPANS = {(0, 1): ("2016-12-31T23:59:58", "2016-12-31T23:59:59"), (1, 3): ("2016-12-31T23:59:59", "2017-01-01T00:00:00"),
         (4, 5): ("2017-01-01T00:00:01", "2017-01-01T00:00:02")}
samples = np.random.default_rng(1).integers(-20, 20, 6 * SECOND, np.int8).tobytes()

with Lab() as c:
    c.graph.write_bytes(ok(tl("correlator", "--start", "2016-12-31T23:59:58", "--inputs", 2, "--bandwidth", 64000,
                              "--channels", 4, "--radius", 0.001)))
    c.run("--rate", "max")
    ok(c("feed", "ant0", input=samples), "feed")
    wrong = [times for (first, end), times in SPANS.items()
             if ok(c("read", "--feed", "ant0", "--follow", "--from", times[0], "--to", times[1]), "read")
             != samples[first * SECOND:end * SECOND]]
    print("other samples are given for", wrong)
    sys.exit(int(bool(wrong)))
