#!/usr/bin/env python3
"""An antenna is lost for the night: what is left of bug 252. docs/correlator.md: the cluster flags a silent antenna "and stops when it sends again", and for
`feed --vdif`, "A live stream may jump further, to where UTC is, or the flags that were logged for it. Rounds that were flagged in its silence are passed over."

Three antennas stream VDIF into `feed --vdif`. One is dead when the night begins, and is flagged. It comes up after 12 s, with true time stamps.
  gap:    that is more than --max-gap (8 here, 60 by default), and its `feed` exits 2.
  retain: --max-gap is left alone, but the run has --retain and the first flags have been trimmed. Its `feed` exits 2.
With FIRST=640 it sends for the first second before it falls silent, and gets back."""
# Bug: 509
# Cases: retain
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE, DIES, RETURNS, ENDS = 640, 200, int(os.environ.get("FIRST", 0)), 12 * 640, 18 * 640  # In VDIF frames.
retains = "retain" in sys.argv
with Lab() as c:
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 2); c.run(*["--retain", 500] * retains)
    feeds = [c.start(f"ant{i}", [T, "feed", *c.at, f"ant{i}", "--vdif", *["--max-gap", 8] * (not retains)], stdin=sp.PIPE, stdout=sp.DEVNULL, bufsize=0) for i in range(3)]
    time.sleep(1); began, silent = time.time(), {}
    for index in range(ENDS):
        time.sleep(max(0, began + index / PER_SECOND - time.time()))
        if index == RETURNS - 320: silent = feed_status(c, "ant2")
        for i, feed in enumerate(feeds):
            if i < 2 or not DIES <= index < RETURNS:
                with contextlib.suppress(BrokenPipeError): feed.stdin.write(vdif(index, PER_SECOND, b"\x05" * SIZE))
    need(silent.get("flagged"), "the silent antenna was not flagged")
    for feed in feeds: feed.stdin.close()
    codes = [feed.wait(30) for feed in feeds]; need(codes[:2] == [0, 0], codes)
    print(f"feed ant2 exited {codes[2]}: {(c.root / 'ant2.log').read_text().strip()}")
    sys.exit(int(codes[2] != 0))
