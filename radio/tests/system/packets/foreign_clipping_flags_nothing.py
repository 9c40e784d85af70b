#!/usr/bin/env python3
"""A loss, which the fix of 726 causes. docs/digitisers.md: a packet of another station is `foreign`, and is left out; O9: `receive` logs each packet's samples.

A receiver follows station 1, whose 4-bit frames of 512 channels are clean noise. Then station 9 begins to reach the same port, with a quarter of its values clipped.
Its packets are counted as foreign, but station 1's are now logged as flags, for as long as that lasts. With CLIP=0 station 9 is clean too, and nothing is flagged.

Cause: VdifDepacketiser::take decodes every packet with one VdifDecoder before the sequencer judges it, and is_overloaded now remembers the last 1,024 values."""
# Bug: 830
import sys
sys.dont_write_bytecode = True
from support.lab import *

WIDTH, SAMPLES, ALONE, TOTAL, chance = 512, 8, 1280, 3840, random.Random(1)
def packet(n, station, sigma):
    code = lambda: min(15, max(0, round(chance.gauss(0, sigma)) + 8))
    head = struct.pack("<4I16x", n // PER_SECOND, 40 << 24 | n % PER_SECOND, 9 << 24 | (32 + WIDTH * SAMPLES) // 8, 1 << 31 | 3 << 26 | station)
    return head + b"".join(bytes([code() | code() << 4]) * WIDTH for _ in range(SAMPLES))
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    c.run(); at, log = ("127.0.0.1", port()), c.root / "receive.log"
    c.start("receive", [T, "receive", *c.at, "dish", "--station", 1, "--listen", "%s:%d" % at, "--start", "2020-01-01T00:00:00", "--sample-rate", PER_SECOND * SAMPLES], stdout=sp.DEVNULL)
    need(until(lambda: "listening" in log.read_text()), "receive did not start: " + log.read_text()); began = time.time()
    for n in range(TOTAL):
        time.sleep(max(0, began + n / PER_SECOND - time.time())); wire.sendto(packet(n, 1, 2.5), at)
        if n >= ALONE: wire.sendto(packet(n, 9, 2.5 if os.environ.get("CLIP") == "0" else 6), at)
    need(until(lambda: dish(c).get("acked", 0) >= TOTAL * 2 * SAMPLES // F - 1), "not logged: " + log.read_text()); feed = c("read", "--feed", "dish").stdout
    before, after = (part.count(128) / len(part) for part in (feed[:ALONE * 2 * SAMPLES], feed[ALONE * 2 * SAMPLES:]))
    need(before < .02, "it was flagged while alone")
    print(f"{before:.0%} of station 1 is flags while it is alone, and {after:.0%} beside station 9; receive last said:", log.read_text().splitlines()[-1])
    sys.exit(int(after > .05))
