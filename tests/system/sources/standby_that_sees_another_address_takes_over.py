#!/usr/bin/env python3
"""A loss, which the fix of 736 causes. docs/sources.md: with a standby, if the head's machine fails "the head goes to the standby, and no sample is lost".

One digitiser sends the same packets to every machine, but each sees another sender's address, as when it has two interfaces or a relay is in between. A new standby
is told the head's sender, leaves out every packet as foreign, and is never warm. The head's machine is killed, and samples are lost. With `drain` the head
of a feed without a standby is drained instead, which loses samples too. With SAME=1 all see one address, and nothing is lost."""
# Bug: 831
# Cases: drain
import sys
sys.dont_write_bytecode = True
from support.lab import *

class ManyPaths(Digitiser):
    def run(s):
        outs, began = {m: socket.socket(type=socket.SOCK_DGRAM) for m in s.c.ports}, time.time()
        for i, out in enumerate(outs.values()): out.bind((f"127.0.0.{10 + i * (os.environ.get('SAME') != '1')}", 0))
        while s.on:
            for m, p in s.c.ports.items(): outs[m].sendto(s.packet(s.sent), ("127.0.0.1", p))
            s.sent += 1; time.sleep(max(0, began + s.sent / PER_SECOND - time.time()))

with Lab() as c:
    cluster_with_ports(c, 5); write_graph(c, RECEIVE + " --sender 0.0.0.0", standby="drain" not in sys.argv)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source"); time.sleep(2)
    digitiser = ManyPaths(c); need(until(lambda: dish(c).get("acked", 0) > 2500), "nothing is logged")
    if "drain" not in sys.argv:  # The first two choose at the same moment, and are left alone.
        need(first := steady(c), "no standby"); c.kill(first["standby"]); until(lambda: dish(c).get("standby") not in (None, first["standby"]), 15); time.sleep(2)
    before = dish(c); head = before["machines"][0]; print("warm standby:", before["standby"], "problems:", c.status()["problems"])
    if "drain" in sys.argv:
        done = c("drain", head, timeout=45); print("drain:", done.returncode, done.stderr.decode()[-300:], c.status()["problems"])
        if done.returncode != 0: sys.exit(1)
    else: c.kill(head)
    sent = digitiser.sent; went_on = until(lambda: dish(c).get("acked", 0) > sent + 2500, 40)
    lost = flagged_rounds(c, before["acked"]); print(f"went on: {bool(went_on)}; {len(lost)} rounds are flags: {lost[:1]} to {lost[-1:]}; problems: {c.status()['problems']}")
    sys.exit(int(bool(lost) or not went_on))
