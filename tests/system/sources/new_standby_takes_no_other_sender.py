#!/usr/bin/env python3
"""A wrong answer. As in 736, but the other sender gives the same station, and differs only in its address. The new standby takes it, and is given the head.

With `receiver` it is the head's receiver that is started again, and with `attended` somebody logs flags meanwhile.
With `twin` the other address sends the same samples, so it is a second path, and must be taken."""
# Bug: 801
# Cases: receiver, attended, twin
import contextlib, sys
sys.dont_write_bytecode = True
from support.lab import *

class Two(Digitiser):
    own, other = True, False
    def run(s):
        out, began = socket.socket(type=socket.SOCK_DGRAM), time.time()
        other = socket.socket(type=socket.SOCK_DGRAM); other.bind(("127.0.0.9", 0))
        while s.on:
            second = s.packet(s.sent) if "twin" in sys.argv else s.packet(s.sent)[:32] + b"\x82" * FRAME
            for p in s.c.ports.values():
                for wire, packet in [(out, s.packet(s.sent))] * s.own + [(other, second)] * s.other: wire.sendto(packet, ("127.0.0.1", p))
            s.sent += 1; time.sleep(max(0, began + s.sent / PER_SECOND - time.time()))

with Lab() as c:
    cluster_with_ports(c, 4); write_graph(c, RECEIVE + " --sender 127.0.0.1" + ",127.0.0.9" * ("twin" in sys.argv), standby=True)
    need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit"); need(until(lambda: dish(c).get("source_pid")), "no source")
    digitiser = Two(c); need(steady(c), "no standby"); time.sleep(5); need(before := steady(c), "no standby"); standby = before["standby"]
    digitiser.other = True; both = digitiser.sent + PER_SECOND; need(until(lambda: dish(c).get("acked", 0) > both), "the feed stands")
    digitiser.own = False; time.sleep(2); need((before := dish(c)).get("source_pid"), "no source")
    if "twin" in sys.argv:
        os.kill(before["source_pid"], signal.SIGKILL); sent = digitiser.sent
        went_on = until(lambda: dish(c).get("acked", 0) > sent + 2000, 45); print("went on by the second path:", bool(went_on)); sys.exit(int(not went_on))
    if "attended" in sys.argv:
        flagger = c.start("flags", [T, "feed", *c.at, "dish", "--from", before["acked"]], stdin=sp.PIPE, bufsize=0); flagged = before["acked"]
        def flag_for(seconds):
            global flagged
            ends = time.time() + seconds
            while time.time() < ends:
                count = max(0, digitiser.sent - PER_SECOND - flagged); flagged += count; time.sleep(.02)
                with contextlib.suppress(OSError): flagger.stdin.write(FLAGGED * count)
        flag_for(1); os.kill(before["source_pid"], signal.SIGKILL); flag_for(4)
    elif "receiver" in sys.argv: os.kill(before["source_pid"], signal.SIGKILL)
    elif os.environ.get("KILL") != "0": c.kill(standby)
    time.sleep(8); digitiser.own = True; returned = digitiser.sent
    need(until(lambda: dish(c).get("acked", 0) > returned + 3000), "the feed did not go on"); log = c("read", "--feed", "dish").stdout
    others = [n for n in range(len(log) // FRAME) if log[n * FRAME:(n + 1) * FRAME] == b"\x02" * FRAME]
    print(f"{len(others)} rounds have the other sender's samples, {sum(n >= returned for n in others)} of them after the feed's own came back;",
          f"head {dish(c)['machines'][0]} (was {before['machines'][0]}); problems: {c.status()['problems']}")
    sys.exit(int(bool(others)))
