#!/usr/bin/python3
"""A night runs across the leap second that ended 2016. After it, a Measurement Set's times must be those of UTC, and a
scan must begin at its own."""
# Bug: 1973
import sys

import numpy as np
from casacore.tables import table

from radio_support.scratch import Scratch

NEW_YEAR = 57754 * 86400
lab = Scratch()
lab.setUp()
try:
    (lab.folder / "scans").write_text("+0 old 200 -40\n2017-01-01T00:00:02 new 201 -40\n")
    lab.design("--inputs", 2, "--channels", 8, "--bandwidth", 64000, "--integration", 200, "--spare-delay", 0,
               "--simulate", "--start", "2016-12-31T23:59:55", "--schedule", lab.folder / "scans")
    rows = table(lab.export(lab.simulate(22)), ack=False)
    times, fields = rows.getcol("TIME")[::3] - NEW_YEAR, rows.getcol("FIELD_ID")[::3]
    rows.close()
finally:
    lab.doCleanups()
elapsed = (np.arange(22) + 0.5) * 0.4
print(f"the last time is {times[-1]:.2f} s into the year, and the scan begins with integration {fields.argmax()}")
sys.exit(int(not (np.allclose(times[:10], elapsed[:10] - 5, atol=0.001) and (np.diff(times) > 0).all()
                  and np.allclose(times[15:], elapsed[15:] - 6, atol=0.001) and fields.argmax() == 20)))
