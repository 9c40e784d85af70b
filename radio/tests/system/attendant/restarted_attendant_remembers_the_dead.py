#!/usr/bin/env python3
"""A hang. B12: a kill may cost time, and no more. docs/correlator.md: the output pauses for the set time when an antenna dies, "and again after a failure in the
cluster while it is dead".

Of five antennas two die, and later a third. Each is flagged, and the night goes on. Then the attendant is killed, and started again. It hears two of five, which is
under half, and never flags the others again. The output stands still for good under a clean status. With KILL=0 it goes on.

Cause: Attendant::array_is_heard (radio/correlator/attendant.cpp) leaves out those that it stands in for, and a new attendant does not know which they were."""
# Bug: 800
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, SIZE, DIE_AT = 500, 256, (10**9, 10**9, 1000, 1000, 7000)
def antennas():
    began = time.time()
    with contextlib.suppress(OSError):
        for n in range(0, 10**6, 50):
            time.sleep(max(0, began + n / RATE - time.time()))
            for feed, end in zip(feeds, DIE_AT):
                if n < end: feed.stdin.write(b"\x05" * SIZE * 50)
with Lab() as c:
    design(c.graph, "--inputs", 5, "--radius", 20, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 2)
    c.cluster(3); ok(c("submit", c.graph, "--machines", 3), "submit")
    feeds = [c.start(f"ant{i}", [T, "feed", *c.at, f"ant{i}"], stdin=sp.PIPE, bufsize=0) for i in range(5)]; threading.Thread(target=antennas, daemon=True).start()
    need(until(lambda: time.sleep(.5) or c.saved() > 10000, 60), "the dead were not flagged"); need(pid := until(lambda: feed_status(c, "control").get("source_pid")), "no attendant")
    before = c.saved()
    if os.environ.get("KILL") != "0": os.kill(pid, signal.SIGKILL)
    went_on = until(lambda: time.sleep(.5) or c.saved() > before + 3000, 40)
    print(f"saved {before} before, and {c.saved()} now; problems: {c.status()['problems']}")
    sys.exit(int(not went_on))
