#!/usr/bin/env python3
"""A loss, which the fix of 917 misses. C8: the attendant counts only time in which "at least half the array is being heard". O10: no failure within --hold costs a sample.

As in 917 `new`: three of five receivers are paused just after one invalid frame, and the attendant is started again. But the run has a short --retain. The attendant logs flags in the place of
their samples. With RETAIN=100000 nothing is lost.

Cause: Antenna::is_dead (radio/correlator/attendant.hpp) takes a round that has been trimmed for one that was flags."""
# Bug: 927
# Cases: RETAIN=100000
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, SIZE, CUT, BACK, END = 100, 256, 500, 1200, 1700
retain, is_trimmed = int(os.environ.get("RETAIN", 0)), False
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    design(c.graph, "--inputs", 5, "--radius", 20, "--bandwidth", RATE * SIZE // 2, "--channels", 8, "--integration", 128, "--flag-silent", 2)
    c.cluster(3); ok(c("submit", c.graph, "--machines", 3, "--fixed-heads", "--retain", retain), "submit")
    for i in range(5): c.start(f"r{i}", [T, "receive", *c.at, f"ant{i}", "--station", 1, "--listen", f"127.0.0.1:{7148 + i}"])
    need(until(lambda: all("listening" in (c.root / f"r{i}.log").read_text() for i in range(5))), "receive did not start"); began = time.time()
    for n in range(END):
        time.sleep(max(0, began + n / RATE - time.time()))
        # A node that races takes no checkpoint to trim to. So each is led to one: the control node too, which is half a second ahead,
        # and though a receiver holds a second back until the stream pauses.
        if CUT - RATE <= n < CUT and n % 4 == 0 and not (retain or is_trimmed):
            need(until(lambda: (x := c.status()) and all(node["round"] >= n for node in x["nodes"])), "not computed")
            is_trimmed = until(lambda: feed_status(c, "ant4").get("first", 0) > CUT - RATE // 2, .3); began = time.time() - n / RATE
        if n == CUT:
            need(until(lambda: all(feed_status(c, f"ant{i}")["acked"] == CUT for i in (2, 3, 4))), "not logged")
            for i in (2, 3, 4): c.sig(f"r{i}", signal.SIGSTOP)
            need(retain or until(lambda: all(feed_status(c, f"ant{i}").get("first", 0) > CUT - RATE // 2 for i in (2, 3, 4)), 60), "not trimmed")
            began = time.time() - n / RATE  # However long that took.
            need(pid := until(lambda: feed_status(c, "control").get("source_pid")), "no attendant"); os.kill(pid, signal.SIGKILL)
        if n == BACK:
            for i in (2, 3, 4): c.sig(f"r{i}", signal.SIGCONT)
        for i in range(5): wire.sendto(vdif(n, RATE, b"\x05" * SIZE, invalid=i >= 2 and n == CUT - 1), ("127.0.0.1", 7148 + i))
    need(until(lambda: feed_status(c, "ant4")["acked"] >= END), "not logged"); lost = feed_status(c, "ant4")["flagged"] - 1
    print(f"{lost} rounds of ant4 were flagged; its receiver last said:", [line for line in (c.root / "r4.log").read_text().splitlines() if "acked" not in line][-1:])
    sys.exit(int(lost > 0))
