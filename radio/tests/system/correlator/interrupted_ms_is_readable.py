#!/usr/bin/python3
"""A damaged result. docs/correlator.md has `read --follow | ms` write the night's set; radio/ms/exporter.hpp: "the set is sound even if this never finishes".

`ms` is ended by Ctrl-C, or SIGTERM, while it is working through its input. About every other time the whole set cannot be opened any more, with all the integrations
that had been written ("mismatch in #row"). With `--retain` the set may have been their only copy. With CONTROL=1 its input is closed instead, and every set is sound.

Cause: write_set (radio/ms/commands.cpp) leaves SIGINT and SIGTERM to kill it, also in the middle of MeasurementSet::note's flush, which rewrites several files in turn."""
# Bug: 785
import sys
sys.dont_write_bytecode = True
from support.lab import *
try: from casacore.tables import table
except ImportError: sys.exit(77)

with Lab() as c:
    design(c.graph, "--inputs", 8, "--channels", 64, "--integration", 64, "--simulate")
    output = ok(tl("reference", c.graph, "--rounds", 20000, "--output", "visibilities"), "reference"); frame = len(output) // 20000; damaged = []
    for turn in range(16):
        path = c.root / f"{turn}.ms"; ms = c.start("ms", [T, "ms", c.graph, "--to", path], stdin=sp.PIPE)
        ms.stdin.write(output[:frame * (1500 + 37 * turn)]); ms.stdin.flush()  # All but a pipe's worth has been taken.
        if "CONTROL" not in os.environ: time.sleep(random.random() / 200); ms.send_signal([signal.SIGINT, signal.SIGTERM][turn % 2])
        ms.stdin.close(); ms.wait(60)
        try:
            with table(str(path), ack=False) as rows: need(len(rows.getcol("DATA")) == len(rows.getcol("TIME")) > 0, "no rows")
        except RuntimeError as error: damaged.append(str(error))
    print(f"{len(damaged)} of 16 sets cannot be read", *damaged[:1]); sys.exit(int(bool(damaged)))
