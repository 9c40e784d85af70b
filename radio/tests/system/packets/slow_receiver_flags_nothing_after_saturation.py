#!/usr/bin/env python3
"""A loss, which the fix of 834 misses. `receive --help`: "Two receivers of one stream may run at once"; O9: it logs each packet's samples in the round of its stamp.

As in 834, two receivers get one stream, and one gets it a second later and misses one early packet. But the graph has --flag-silent, and the interference that saturates the frames lasts for 3 s,
with a clean frame between the bursts. The antenna is never silent. The slow receiver logs flags beyond the log's end, in the place of true samples that both receive. With LAG=0 none is lost.

Cause: Forwarder::show_life takes eight looks at flags for the attendant's work, whoever logged them."""
# Bug: 919
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, TOTAL, SIZE, HELD = 20, 500, 2048, 14  # The fast one's path holds each clean frame up for so many rounds, which leaves time for the harm.
lag, chance = int(float(os.environ.get("LAG", 1)) * RATE), random.Random(1)
between = {60 + 80 * k + chance.randrange(5) for k in range(1, 5)}; clean = set(range(60)) | set(range(TOTAL - 40, TOTAL)) | between
def due(n): return next((m + HELD for m in between if m <= n < m + HELD), n)
def packet(n):
    return struct.pack("<4I16x", SECONDS + n // RATE, EPOCH << 24 | n % RATE, (32 + SIZE // 2) // 8, 1 << 31 | 3 << 26) + (b"\x97" if n in clean else b"\xf0") * (SIZE // 2)
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    design(c.graph, "--inputs", 2, "--radius", 20, "--bandwidth", RATE * SIZE // 2, "--channels", 64, "--integration", 16, "--flag-silent", 60); c.run()
    for i in range(2): c.start(f"r{i}", [T, "receive", *c.at, "ant0", "--station", 0, "--listen", f"127.0.0.1:{7148 + i}"], stdout=sp.DEVNULL)
    need(until(lambda: all("listening" in (c.root / f"r{i}.log").read_text() for i in range(2))), "receive did not start"); began = time.time()
    for index in range(TOTAL + lag):
        time.sleep(max(0, began + index / RATE - time.time()))
        for i, n in [(0, n) for n in range(index - HELD, index + 1) if due(n) == index] + [(1, index - lag)]:
            if 0 <= n < TOTAL and (i, n) != (1, 20): wire.sendto(packet(n), ("127.0.0.1", 7148 + i))
    need(until(lambda: feed_status(c, "ant0")["acked"] >= TOTAL), "not logged"); feed = ok(c("read", "--feed", "ant0"), "read")
    lost = [n for n in sorted(clean) if feed[n * SIZE] == 128]
    print(f"rounds {lost} are flags, though both receivers got them; the fast one last said:", (c.root / "r0.log").read_text().splitlines()[-1])
    sys.exit(int(bool(lost)))
