#!/usr/bin/python3
"""docs/correlator.md: `missing` logs flags for an antenna for as long as `operate` runs, so that the graph goes on.

All five antennas began late, and the time before is flagged. Then two die, and each is given as `missing` to an
`operate` of its own. Their flags must keep up with the others. With --control the antennas began on time."""
# Bug: 2221
import sys

from support.lab import Lab, T, design, feed_status, need, ok, until

FRAME, LATE, DEATH, ROUNDS = b"\x05" * 256, 30000, 30500, 55000

with Lab() as c:
    design(c.graph, "--inputs", 5, "--bandwidth", 64000, "--channels", 8, "--integration", 128)
    c.run()
    first = 0 if "--control" in sys.argv else LATE
    if first:
        ok(c("operate", input="".join(f"missing ant{n}\nback ant{n} from={LATE}\n" for n in range(5)).encode()))
    for antenna in range(5):
        frames = FRAME * ((ROUNDS if antenna < 3 else DEATH) - first)
        ok(c("feed", f"ant{antenna}", "--from", first, input=frames), "feed")
    for name in "ant3", "ant4":
        (c.root / name).write_text(f"missing {name}\n")
        c.start(name, [T, "operate", *c.at, "--orders", c.root / name])
        need(until(lambda: "is missing" in (c.root / f"{name}.log").read_text()), "the order was not taken")
    goes_on = until(lambda: all(feed_status(c, name)["acked"] >= ROUNDS for name in ("ant3", "ant4")), 15)
    print(f"of {ROUNDS} rounds, the missing antennas have", [feed_status(c, f"ant{n}")["acked"] for n in (3, 4)])
    sys.exit(int(not goes_on))
