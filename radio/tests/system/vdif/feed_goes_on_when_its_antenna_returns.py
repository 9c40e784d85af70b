#!/usr/bin/env python3
"""A broken promise, which loses an antenna for the rest of the night. docs/correlator.md: the cluster flags a silent antenna "and stops when
it sends again. [...] It must send flags for what it missed, as `receive` and `feed --vdif` do."

Three antennas stream VDIF into `feed --vdif`. One is silent for 9 s, and then goes on with true time stamps. Its frames are 200 bytes and
a round is 256, so, as nearly always, it stopped in the middle of a round. `feed` still holds that part of a round when the attendant
logs the whole round as flags. When the antenna returns, `feed` sends the part with flags after it, is refused for other bytes, and exits."""
# Bug: 252
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE, DIES, RETURNS, ENDS = 640, 200, 2 * 640 + 3, 11 * 640, 18 * 640  # In VDIF frames.
with Lab() as c:
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3); c.run()
    feeds = [c.start(f"ant{i}", [T, "feed", *c.at, f"ant{i}", "--vdif"], stdin=sp.PIPE, stdout=sp.DEVNULL, bufsize=0) for i in range(3)]
    time.sleep(1); began, was_flagged = time.time(), False
    for index in range(ENDS):
        time.sleep(max(0, began + index / PER_SECOND - time.time()))
        if index == RETURNS - 320: was_flagged = feed_status(c, "ant2").get("flagged", 0) > 0
        for i, feed in enumerate(feeds):
            if i < 2 or not DIES <= index < RETURNS:
                with contextlib.suppress(BrokenPipeError): feed.stdin.write(vdif(index, PER_SECOND, b"\x05" * SIZE))
    need(was_flagged, "the silent antenna was not flagged")
    for feed in feeds: feed.stdin.close()
    codes = [feed.wait(30) for feed in feeds]; need(codes[:2] == [0, 0], codes)
    after = ok(c("read", "--feed", "ant2"), "read")[RETURNS * SIZE:]
    good, sent = len(after) - after.count(FLAG), (ENDS - RETURNS) * SIZE
    print(f"feed ant2 exited {codes[2]}: {(c.root / 'ant2.log').read_text().strip()}\nof {sent} bytes sent after it returned, {good} are in the log")
    sys.exit(int(codes[2] != 0 or good < .9 * sent))
