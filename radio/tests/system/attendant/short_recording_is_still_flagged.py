#!/usr/bin/env python3
"""The other side of bug 500. A recording that is shorter than the run is played again and again, each time for longer than the pause between.
Its antenna has nothing more, so it must be flagged, and the run must end."""
# Bug: 500
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    script = c.root / "recording.sh"
    script.write_text('[ $1 != 2 ] && exec cat /dev/zero\nfor part in $(seq 20); do head -c 12800 /dev/zero; sleep 0.1; done\n')
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 11, "--source", f"sh {script} {{input}}")
    c.cluster(3); ok(c("submit", c.graph, "--machines", 3, "--rounds", 3000), "submit")
    done = until(lambda: time.sleep(.5) or c.saved() >= 3000, 90); print(feed_status(c, "ant2"))
    sys.exit(int(not done))
