#!/usr/bin/env python3
"""A loss of an antenna for the rest of the night, which the fixes of 501 and 606 miss. docs/correlator.md: with --flag-silent the cluster logs flags for a silent antenna
"and stops when it sends again"; C8: it flags only a silent antenna.

Three antennas send packets to `receive`. Those of one take 5 s longer to arrive, with true stamps, which does no harm: the graph waits for them. It is silent for 14 s,
and is flagged, rightly. Then it sends again, and every packet is received. But the flags trail the others by only 2 s, so they stay ahead of it for good, and `receive`
skips all that it gets as logged already, counting it as `taken`. Status is clean. With LAG=1 it comes back.

Cause: Attendant::stand_in_for (radio/correlator/attendant.cpp) trails by a fixed kTrail, and a receiver that is behind the log's end (Forwarder::catch_up) tells nobody."""
# Bug: 735
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE, DIES, RETURNS, ENDS = 500, 256, 2000, 9000, 21000
lag = int(float(os.environ.get("LAG", 5)) * PER_SECOND)
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 8); c.run()
    for i in range(3): c.start(f"ant{i}", [T, "receive", *c.at, f"ant{i}", "--station", 1, "--listen", f"127.0.0.1:{7148 + i}"], stdout=sp.DEVNULL)
    need(until(lambda: all("listening" in (c.root / f"ant{i}.log").read_text() for i in range(3))), "receive did not start"); began = time.time()
    for index in range(ENDS + lag):
        time.sleep(max(0, began + index / PER_SECOND - time.time()))
        for i in range(2): wire.sendto(vdif(index, PER_SECOND, b"\x05" * SIZE), ("127.0.0.1", 7148 + i))
        if index >= lag and not DIES <= index - lag < RETURNS: wire.sendto(vdif(index - lag, PER_SECOND, b"\x05" * SIZE), ("127.0.0.1", 7150))
    time.sleep(2); feed = ok(c("read", "--feed", "ant2"), "read"); need(feed[:DIES * SIZE].count(5) > .9 * DIES * SIZE, "the first packets were not logged")
    good = feed[RETURNS * SIZE:].count(5) // SIZE
    print(f"of {ENDS - RETURNS} packets that came after it returned, {good} are in the log; problems: {c.status()['problems']};",
          "receive last said:", (c.root / "ant2.log").read_text().splitlines()[-1])
    sys.exit(int(good < (ENDS - RETURNS) / 2))
