#!/usr/bin/python3
"""An antenna that has been flagged comes back, far behind the others. While it catches up, the flags must stand still:
it is going to send every round that they would take."""
# Bug: 735
import socket
import subprocess
import threading
import time

from support.lab import Lab, T, design, feed_status, need, ok, until, vdif

RATE, SIZE = 500, 256
SAMPLES = b"\x05" * SIZE
is_back, hurries = threading.Event(), threading.Event()


def digitise():
    wire, began, late = socket.socket(type=socket.SOCK_DGRAM), time.time(), 0
    for number in range(300 * RATE):
        time.sleep(max(0, began + number / RATE - time.time()))
        wire.sendto(vdif(number, RATE, SAMPLES), ("127.0.0.1", 7148))
        for _ in range(min(number - late, 4 if hurries.is_set() else is_back.is_set() and number % 10 == 0)):
            wire.sendto(vdif(late, RATE, SAMPLES), ("127.0.0.1", 7149))
            late += 1


def end_that_stands():
    end = feed_status(c, "ant1")["acked"]
    time.sleep(3)
    return feed_status(c, "ant1")["acked"] == end and end


with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 2)
    c.run()
    for i in range(2):
        c.start(f"ant{i}", [T, "receive", *c.at, f"ant{i}", "--station", 1, "--listen", f"127.0.0.1:{7148 + i}"],
                stdout=subprocess.DEVNULL)
        need(until(lambda: "listening" in (c.root / f"ant{i}.log").read_text()), "it does not listen")
    threading.Thread(target=digitise, daemon=True).start()
    need(until(lambda: feed_status(c, "ant1")["acked"] > 4 * RATE, 60), "the silence was not flagged")
    is_back.set()
    assert until(end_that_stands, 30), "flags go on being logged"
    hurries.set()
    assert until(lambda: time.sleep(.5) or ok(c("read", "--feed", "ant1")).endswith(SAMPLES), 60), "it is not taken"
