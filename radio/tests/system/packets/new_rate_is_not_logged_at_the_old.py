#!/usr/bin/python3
"""After two seconds a live digitiser is set to twice its sample rate, or in `half` to half of it. Its headers state no
rate. None of the new samples may be logged as if they were of the old. With --control it falls silent instead."""
# Bug: 1960
# Cases: half
import socket
import sys
import time

from support.lab import F, START, Lab, T, need, ok, until, vdif

RATE, OLD, NEW = 100, 5, 6
new_rate = RATE // 2 if "half" in sys.argv else 2 * RATE
seconds = [(RATE, OLD)] * 2 + [(new_rate, NEW)] * (0 if "--control" in sys.argv else 4)

with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    c.run()
    receiver = c.start("receive", [T, "receive", *c.at, "dish", "--listen", "127.0.0.1:7148", "--station", 1,
                                   "--start", START, "--sample-rate", RATE * F // 2])
    need(until(lambda: "listening" in (c.root / "receive.log").read_text()), "it does not listen")
    began = time.time()
    for second, (rate, value) in enumerate(seconds):
        for number in range(second * rate, (second + 1) * rate):
            time.sleep(max(0, began + number / rate - time.time()))
            wire.sendto(vdif(number, rate, bytes([value]) * F), ("127.0.0.1", 7148))
    receiver.terminate()
    receiver.wait(30)
    logged = ok(c("read", "--feed", "dish"))
    need(OLD in logged, "nothing was logged")
    print(f"{logged.count(NEW) // F} packets of the new rate are logged")
    sys.exit(int(NEW in logged))
