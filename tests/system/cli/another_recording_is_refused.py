#!/usr/bin/env python3
"""docs/promises.md, 5: "other bytes for an acknowledged round are refused". docs/runs.md counts on that to catch "You meant a new observation, but the name was in use".
docs/sources.md: "`cat recording` is safe".
The graph is run on Monday's recording. Then its source is pointed at Tuesday's, and it is submitted again, with the graph's name as before. Nothing is
refused and status is clean: the run ends as `done`, with Monday's samples in its first half and Tuesday's in its second, and `audit` says identical. Piped into
`tidelock feed`, the same recording is refused at round 0."""
# Bug: 159
# Cases: middle
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 12000 if "middle" in sys.argv else 1000
with Lab() as c:
    c.cluster(3); nights = {name: os.urandom(2 * N * FRAME) for name in ("monday", "tuesday")}
    if "middle" in sys.argv:  # They differ in one bit of the rounds that both have.
        nights["tuesday"] = bytearray(nights["monday"][:N * FRAME] + nights["tuesday"][N * FRAME:]); nights["tuesday"][N * FRAME // 2] ^= 1
    for rounds, (name, frames) in zip((N, 2 * N), nights.items()):
        (c.root / name).write_bytes(frames); write_graph(c, f"cat {c.root / name}")
        r = c("submit", c.graph, "--machines", 3, "--rounds", rounds); done = until(lambda: c.saved() >= rounds, 15)
        print(name, "submit:", r.returncode, "saved:", c.saved(), "problems:", c.status()["problems"]); need(done or name == "tuesday", "monday was not saved")
    out = c("read", "out").stdout; is_spliced = out == nights["monday"][:N * FRAME] + nights["tuesday"][N * FRAME:]
    print("the output is half Monday and half Tuesday:", is_spliced)
    sys.exit(int(is_spliced))
