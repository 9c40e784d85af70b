#!/usr/bin/env python3
"""A wrong answer, which the fixes of 801, 918 and 920 miss. docs/digitisers.md: "A receiver takes the stream that it is told to".

Another stream of the feed's station reaches its port, and is left out for some seconds. The feed's own falls silent, and its one receiver is killed. The next logs the other stream as the feed's, and
leaves out the true one when that is back. The other is a sender whose packets are twice as long; or with `sixth` the last of six senders; or with `address` the same sender's other
polarisation, which goes to another address of the host. With `plain` it is as in 801, and is barred."""
# Bug: 983
# Cases: sixth, address, plain
import sys
sys.dont_write_bytecode = True
from support.lab import *

case = (sys.argv[1:] or ["size"])[0]
class Many(Digitiser):
    own, other = True, False
    def run(s):
        out, began, others = socket.socket(type=socket.SOCK_DGRAM), time.time(), [socket.socket(type=socket.SOCK_DGRAM) for _ in range(6 if case == "sixth" else 1)]
        out.bind(("127.0.0.1", 0))
        for i, other in enumerate(others): other.bind(("127.0.0.1" if case == "address" else f"127.0.0.{9 + i}", 0))
        while s.on:
            n = s.sent; second = s.packet(n)[:32] + b"\x82" * FRAME
            if case == "size": second = n % 2 and struct.pack("<4I16x", n // PER_SECOND, 40 << 24 | n % PER_SECOND // 2, (32 + 2 * FRAME) // 8, 7 << 26) + b"\x82" * 2 * FRAME
            for p in s.c.ports.values():
                if s.own: out.sendto(s.packet(n), ("127.0.0.1", p))
                for other in others * bool(s.other and second): other.sendto(second, ("127.0.0.2" if case == "address" else "127.0.0.1", p))
            s.sent += 1; time.sleep(max(0, began + s.sent / PER_SECOND - time.time()))

with Lab() as c:
    cluster_with_ports(c, 3); write_graph(c, RECEIVE.replace("127.0.0.1", "0.0.0.0") + " --sender 127.0.0.1 --to 127.0.0.1:$PORT")
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Many(c); need(until(lambda: dish(c).get("acked", 0) > 2500, 60), "nothing is logged")
    digitiser.other = True; both = digitiser.sent + 3 * PER_SECOND; need(until(lambda: dish(c).get("acked", 0) > both), "the feed stands")
    digitiser.own = False; time.sleep(2); need((before := dish(c)).get("source_pid"), "no source"); os.kill(before["source_pid"], signal.SIGKILL)
    until(lambda: dish(c).get("acked", 0) > before["acked"] + 2000, 12); digitiser.own = True; returned = digitiser.sent
    need(until(lambda: dish(c).get("acked", 0) > returned + 2000), "the feed did not go on"); log = c("read", "--feed", "dish").stdout
    others = [n for n in range(len(log) // FRAME) if log[n * FRAME:(n + 1) * FRAME] == b"\x02" * FRAME]
    print(f"{len(others)} rounds have the other stream's samples, {sum(n >= returned for n in others)} of them after the feed's own came back; problems: {c.status()['problems']}")
    sys.exit(int(bool(others)))
