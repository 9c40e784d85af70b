#!/usr/bin/python3
"""A loss. docs/correlator.md: "A source that is printing or feeding rounds which the log has, after a restart, is not
silent."

Each source is `recording | tidelock feed --vdif --from {from}`. One's reader fails after 32 s of samples, as when its
file server restarts, and fails once more before it has got back there. The third time it is sound, but the attendant
flags rounds that the recording has. With --control it fails only once."""
# Bug: 1425
import os
import signal
import sys
import time
from pathlib import Path

from support.lab import FLAG, Lab, design, feed_status, need, ok, until, vdif

RATE, SIZE, ROUNDS = 500, 256, 20000

if "play" in sys.argv:
    with open(Path(sys.argv[2]) / f"starts-{sys.argv[3]}", "ab", buffering=0) as starts:
        ends = sys.argv[4:][starts.tell():] if sys.argv[3] == "2" else []
        starts.write(b".")
    began = time.time()
    for n in range(0, int(ends[0]) if ends else 10**6, 50):
        time.sleep(max(0, began + n / (4 * RATE) - time.time()))
        sys.stdout.buffer.write(b"".join(vdif(m, RATE, b"\x05" * SIZE) for m in range(n, n + 50)))
        sys.stdout.flush()
    os.kill(os.getppid(), signal.SIGKILL)  # The source's shell.
    sys.exit(1)

with Lab() as c:
    ends = "16000" if "--control" in sys.argv else "16000 14000"
    play = f"{sys.executable} {os.path.abspath(__file__)} play {c.root} {{input}} {ends}"
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3,
           "--source", play + " | tidelock feed --vdif --from {from}")
    c.cluster(3)
    ok(c("submit", c.graph, "--machines", 3), "submit")
    need(until(lambda: time.sleep(.5) or feed_status(c, "ant2")["acked"] >= ROUNDS, 90), "the feed did not go on")
    flagged = ok(c("read", "--feed", "ant2"), "read").count(FLAG) // SIZE
    print(f"after {(c.root / 'starts-2').stat().st_size} starts, {flagged} rounds that the recording has are flags")
    sys.exit(int(flagged > 0))
