#!/usr/bin/env python3
"""A wrong answer, which the fix of 604 misses. O9: `receive` "logs each packet's samples in the round of its time stamp"; bug 507: two packets "with one stamp and
other samples are both flagged".

As in 604, but the bit of the frame number is wrong in two packets running. Each is 32 ahead. The first is believed, since the second has "followed on from it",
and is logged at full weight in another round, whose true packet comes in time and is dropped as stale. With RUNNING=1 nothing wrong is logged."""
# Bug: 732
import sys
sys.dont_write_bytecode = True
from support.lab import *

DAMAGED, bit = [first + n for first in (1000, 1500, 2000) for n in range(int(os.environ.get("RUNNING", 2)))], 32
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {FRAME}")); c.run(); at, log = ("127.0.0.1", port()), c.root / "receive.log"
    c.start("receive", [T, "receive", *c.at, "dish", "--listen", "%s:%d" % at, *RECEIVE.split()[5:]], stdout=sp.DEVNULL)
    need(until(lambda: "listening" in log.read_text()), "receive did not start"); time.sleep(1); began = time.time()
    for n in range(2500):
        packet = bytearray(Digitiser.packet(None, n)); packet[4] ^= bit * (n in DAMAGED)
        time.sleep(max(0, began + n / PER_SECOND - time.time())); wire.sendto(packet, at)
    need(until(lambda: dish(c).get("acked", 0) >= 2500), "the packets were not logged"); feed = c("read", "--feed", "dish").stdout
    wrong = [n for n in range(2500) if feed[n * FRAME:(n + 1) * FRAME] not in (frame(n), FLAGGED)]
    print("rounds with another round's samples:", wrong, "; receive last said:", log.read_text().splitlines()[-1])
    sys.exit(int(bool(wrong)))
