#!/usr/bin/python3
"""docs/checklist.md: one `ms` writes a set for each sub-band. It is given the usual soft limit of 1,024 descriptors,
and a run of 32 sub-bands. With --control there are 8."""
# Bug: 1629
import sys

from support.lab import Lab, T, design, ok

BANDS = 8 if "--control" in sys.argv else 32

with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 128000, "--channels", 32, "--integration", 64, "--simulate",
           "--engines", BANDS, "--outputs", BANDS)
    c.cluster(3)
    ok(c("submit", c.graph, "--rounds", 500, "--rate", "max"), "submit")
    as_usual = "sh", "-c", 'ulimit -Sn 1024 && exec "$@"', "sh"
    code = c.start("ms", [*as_usual, T, "ms", *c.at, "--follow", "--to", c.root / "night-{scan}.ms"]).wait(120)
    sets = len(list(c.root.glob("night-*.ms")))
    print(f"exit {code}, with {sets} of {BANDS} sets:", (c.root / "ms.log").read_text()[-200:])
    sys.exit(int(code != 0 or sets != BANDS))
