#!/usr/bin/env python3
"""A loss, which the fix of 917 misses. C8: the attendant counts only time in which "at least half the array is being heard". O10: no failure within --hold costs a sample.

As in 917 `new`, three of five receivers are paused for 7 s, and the attendant is started again. But their digitisers had marked the last 1.5 s invalid, which is over half of --flag-silent.
The attendant logs flags in the place of their samples. With RUN=20 it was 0.2 s, and with `old` the attendant stays: nothing is lost.

Cause: Attendant::find_the_dead (radio/correlator/attendant.cpp) still cannot tell a receiver's flags from an attendant's."""
# Bug: 988
# Cases: old
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, SIZE, CUT, BACK, END = 100, 256, 500, 1200, 1700
with Lab() as c, socket.socket(type=socket.SOCK_DGRAM) as wire:
    design(c.graph, "--inputs", 5, "--radius", 20, "--bandwidth", RATE * SIZE // 2, "--channels", 8, "--integration", 128, "--flag-silent", 2)
    c.cluster(3); ok(c("submit", c.graph, "--machines", 3, "--fixed-heads"), "submit")
    for i in range(5): c.start(f"r{i}", [T, "receive", *c.at, f"ant{i}", "--station", 1, "--listen", f"127.0.0.1:{7148 + i}"])
    need(until(lambda: all("listening" in (c.root / f"r{i}.log").read_text() for i in range(5))), "receive did not start"); began = time.time()
    for n in range(END):
        time.sleep(max(0, began + n / RATE - time.time()))
        if n == CUT:
            need(until(lambda: all(feed_status(c, f"ant{i}")["acked"] == CUT for i in (2, 3, 4))), "not logged")
            for i in (2, 3, 4): c.sig(f"r{i}", signal.SIGSTOP)
            began = time.time() - n / RATE  # However long that took.
            if "old" not in sys.argv: need(pid := until(lambda: feed_status(c, "control").get("source_pid")), "no attendant"); os.kill(pid, signal.SIGKILL)
        if n == BACK:
            for i in (2, 3, 4): c.sig(f"r{i}", signal.SIGCONT)
        for i in range(5): wire.sendto(vdif(n, RATE, b"\x05" * SIZE, invalid=i >= 2 and CUT - int(os.environ.get("RUN", 150)) <= n < CUT), ("127.0.0.1", 7148 + i))
    need(until(lambda: feed_status(c, "ant4")["acked"] >= END), "not logged"); lost = ok(c("read", "--feed", "ant4"), "read")[CUT * SIZE:END * SIZE].count(FLAG) // SIZE
    print(f"{lost} rounds of ant4 were flagged; its receiver last said:", [line for line in (c.root / "r4.log").read_text().splitlines() if "acked" not in line][-1:])
    sys.exit(int(lost > 0))
