#!/usr/bin/env python3
"""A loss, which the fix of 735 causes. `receive --help`: "Two receivers of one stream may run at once"; O9: it logs each packet's samples in the round of its stamp.

Two receivers get one stream. One gets it a second later, and misses one early packet. There is no attendant. Now and then interference saturates a frame of 4-bit samples. The slow
receiver sees that the log ends in flags, and logs a round of flags beyond it, in the place of true samples that both go on to receive. With LAG=0 none is lost.

Cause: Forwarder::show_life takes any round of flags at the log's end for the attendant's."""
# Bug: 834
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL, SIZE = 20, 500, 2048
lag, chance = int(float(os.environ.get("LAG", 1)) * RATE), random.Random(1)
clipped = [n > 40 and chance.random() < .2 for n in range(TOTAL)]
def packet(n):
    return struct.pack("<4I16x", SECONDS + n // RATE, EPOCH << 24 | n % RATE, (32 + SIZE // 2) // 8, 1 << 31 | 3 << 26) + (b"\xf0" if clipped[n] else b"\x97") * (SIZE // 2)
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {SIZE}")); c.run()
    for i in range(2): c.start(f"r{i}", [T, "receive", *c.at, "dish", "--station", 0, "--listen", f"127.0.0.1:{7148 + i}", "--start", START, "--sample-rate", RATE * SIZE // 2], stdout=sp.DEVNULL)
    need(until(lambda: all("listening" in (c.root / f"r{i}.log").read_text() for i in range(2))), "receive did not start"); began = time.time()
    for index in range(TOTAL + lag):
        time.sleep(max(0, began + index / RATE - time.time()))
        for i, n in enumerate((index, index - lag)):
            if 0 <= n < TOTAL and (i, n) != (1, 20): wire.sendto(packet(n), ("127.0.0.1", 7148 + i))
    need(until(lambda: feed_status(c, "dish")["acked"] >= TOTAL), "not logged"); feed = ok(c("read", "--feed", "dish"), "read")
    lost = [n for n in range(TOTAL) if not clipped[n] and feed[n * SIZE] == 128]
    print(f"rounds {lost} are flags, though both receivers got them; the fast one last said:", (c.root / "r0.log").read_text().splitlines()[-1])
    sys.exit(int(bool(lost)))
