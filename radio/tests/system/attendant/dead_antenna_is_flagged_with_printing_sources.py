#!/usr/bin/env python3
"""A hang. docs/correlator.md: "With --flag-silent SECONDS, the cluster instead logs flagged frames for an antenna that has been silent for
that long", and "the output pauses for the set time and those two seconds". docs/sources.md: a source "that runs and supplies nothing is
left alone, since its antenna may be silent".

Two antennas have sources that print frames, at the default 4 KB and 20,000 rounds/s, with the guide's --flag-silent 15. One falls silent.
The graph stalls, so the agent stops reading the other's source once that is 256 MiB ahead of the graph, which is 3.3 s. The attendant then
no longer hears half the array, and stops counting. Each waits for the other, and the dead antenna is never flagged."""
# Bug: 251
import sys
sys.dont_write_bytecode = True
from support.lab import *

DIES, SILENT = 2000, 15
with Lab() as c:
    source = c.root / "antenna.sh"
    source.write_text(f'[ "$1" = 0 ] && exec cat /dev/zero\n[ "$2" -lt {DIES} ] && head -c $(( ({DIES} - $2) * 4096 )) /dev/zero\nexec sleep 600\n')
    design(c.graph, "--inputs", 2, "--flag-silent", SILENT, "--source", f"sh {source} {{input}} {{from}}")
    c.run("--machines", 2, "--retain", 20000)
    need(until(lambda: feed_status(c, "ant1")["acked"] >= DIES and feed_status(c, "ant0")["acked"] > 2 * DIES), "the sources do not run")
    began = time.time()
    flagged = until(lambda: time.sleep(.5) or feed_status(c, "ant1")["acked"] > DIES, SILENT + 2 + 60)
    status = c.status()
    print(f"after {time.time() - began:.0f} s:", {feed["name"]: feed["acked"] for feed in status["inputs"]}, "saved", c.saved(), status["problems"])
    sys.exit(int(not flagged))
