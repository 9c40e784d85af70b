#!/usr/bin/env python3
"""A wrong answer, and a loss: what is left of bug 254. docs/digitisers.md: a packet "of another thread, polarisation, station or host" is `foreign`.
The user's order: killing or restarting a node "may cost time, but never a right answer".

Station 1 supplies the feed, through a source of the cluster. Station 2 later begins to send to the same port, and is rightly left out. Then the head's
machine is killed. The receiver at the next head keeps to whichever stream it hears first, which is station 2's. From then on that is logged as this antenna
at full weight, station 1 is dropped, and status has no problem with the feed. With KILL=0 the feed has only station 1."""
# Bug: 504
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE = 500, 256
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as one, socket.socket(type=socket.SOCK_DGRAM) as two:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--source", "exec tidelock receive --listen 127.0.0.1:$((PORT + {input})) --station 1 --sender 0.0.0.0")
    one.bind(("127.0.0.11", 0)); two.bind(("127.0.0.12", 0)); ports = {f"m{i}": 15000 + 2 * i for i in range(3)}; both = threading.Event()
    c.cluster(0)
    for m, at in ports.items(): c.agent(m, pre=["env", f"PORT={at}"])
    ok(c("submit", c.graph, "--machines", 3), "submit")
    def digitisers():
        began = time.time()
        with contextlib.suppress(OSError):
            for index in range(200 * PER_SECOND):
                time.sleep(max(0, began + index / PER_SECOND - time.time()))
                for at in ports.values():
                    if both.is_set(): two.sendto(vdif(index, PER_SECOND, b"\x02" * SIZE, station=2), ("127.0.0.1", at))
                    for input in range(2): one.sendto(vdif(index, PER_SECOND, b"\x01" * SIZE, station=1), ("127.0.0.1", at + input))
    threading.Thread(target=digitisers, daemon=True).start()
    need(until(lambda: c.saved() > 2000), "no samples"); both.set(); time.sleep(3)
    need(b"\x02" not in ok(c("read", "--feed", "ant0"), "read"), "station 2 was taken before the fault"); before = feed_status(c, "ant0")
    if os.environ.get("KILL") != "0": c.kill(before["machines"][0])
    need(until(lambda: feed_status(c, "ant0")["acked"] > before["acked"] + 4000, 60), "the feed did not go on")
    feed = ok(c("read", "--feed", "ant0"), "read")
    print(f"the feed has {feed.count(1) // SIZE} packets of station 1, then {feed.count(2) // SIZE} of station 2; problems: {c.status()['problems']}")
    sys.exit(int(2 in feed))
