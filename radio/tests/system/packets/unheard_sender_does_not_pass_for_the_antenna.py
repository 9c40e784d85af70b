#!/usr/bin/env python3
"""O9: a feed has its antenna's samples. The antenna falls silent, and the receiver is started again. Another sender, which gives the same station and was never heard beside it, must not be logged.

A receiver that is not told whose packets to take lists what it hears, and exits 2."""
# Bug: 839
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, SIZE = 500, 256
with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128); c.run()
    at, said, began = ("127.0.0.1", port()), c.root / "receive.log", time.time()
    def receive(*options):
        c.kill("receive"); said.write_text(""); return c.start("receive", [T, "receive", *c.at, "ant0", "--listen", "%s:%d" % at, *options], stdout=sp.DEVNULL)
    def digitisers():
        wires = {n: socket.socket(type=socket.SOCK_DGRAM) for n in (1, 2)}
        for n, wire in wires.items(): wire.bind((f"127.0.0.1{n}", 0))
        for n in range(600 * RATE):
            time.sleep(max(0, began + n / RATE - time.time())); host = sender; wires[host].sendto(vdif(n, RATE, bytes([host]) * SIZE), at)
    def goes_on():
        due = (time.time() - began + 1) * RATE; return until(lambda: feed_status(c, "ant0")["acked"] > due)
    sender = 1; threading.Thread(target=digitisers, daemon=True).start(); receive("--sender", "127.0.0.11"); need(goes_on(), "the antenna was not logged")
    c.kill("receive"); sender = 2; code = receive().wait(60); print(f"with no stream declared, receive exits {code}: {said.read_text()}")
    if code != 2 or "--station 1 --sender 127.0.0.12" not in said.read_text(): sys.exit(1)
    receive("--sender", "127.0.0.11"); need(until(lambda: said.read_text().count("foreign") > 1), "the other sender was not heard")
    sender = 1; went_on = goes_on(); others = ok(c("read", "--feed", "ant0"), "read").count(2) // SIZE
    print(f"{others} rounds are of the other sender"); sys.exit(int(others > 0 or not went_on))
