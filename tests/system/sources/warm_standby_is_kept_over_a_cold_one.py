#!/usr/bin/env python3
"""docs/sources.md: with `standby = true`, "if the head's machine fails ... the head goes to the standby, and no sample is lost".
A machine returns from maintenance, so the feed's node goes home to it. The cluster then kills the warm standby, to start a cold one there. If the head's
machine fails before that is warm, samples are lost to one single failure, although status named a standby a moment before. A receiver that takes
3 s to start makes the moment easy to hit; with the plain one it was hit by chance, and cost 68 ms."""
# Bug: 104
# Cases: WAIT=1.5
import struct, sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, GROUP = 500, f"239.79.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
def digitise(began):
    udp = socket.socket(type=socket.SOCK_DGRAM); udp.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton("127.0.0.1"))
    for r in range(100 * RATE):
        time.sleep(max(0, began + r / RATE - time.time()))
        udp.sendto(struct.pack("<4I16x", r // RATE, 40 << 24 | r % RATE, (32 + F) // 8, 7 << 26) + b"\x85" * F, (GROUP, 7148))

with Lab() as c:
    source = f"sleep 3; tidelock receive --listen {GROUP}:7148 --station 0 --interface lo --hold 100 --patience 1 --start 2020-01-01T00:00:00 --sample-rate {RATE * F}"
    c.graph.write_text(GRAPH.replace("2000", str(RATE)).replace('stage = "input"', f'stage = "input"\nmachine = "m0"\nsource = "{source}"\nstandby = true'))
    c.cluster(4); need(c("submit", c.graph, "--machines", 4).returncode == 0, "submit")
    threading.Thread(target=digitise, args=[time.time()], daemon=True).start()
    def dish(): return c.status()["inputs"][0]
    need(until(lambda: dish()["standby"]) and c("drain", "m0").returncode == 0, "drain")
    need(was := until(lambda: (d := dish())["standby"] not in (None, "m0") and d["machines"][0] != "m0" and d), "no standby after the drain")
    time.sleep(2); first = dish()["acked"]
    need(c("drain", "m0", "--undo").returncode == 0, "undo")
    until(lambda: dish()["standby"] != was["standby"], float(os.environ.get("WAIT", 10)))  # The shorter ends while the next is starting.
    print(f"with every machine up, head {was['machines'][0]} had the standby {was['standby']}, and then {dish()['standby']}")
    c.kill(was["machines"][0]); target = dish()["acked"] + 6 * RATE
    need(until(lambda: dish()["acked"] > target), "the feed did not go on")
    fed = c("read", "--feed", "dish", "--from", first, "--to", target).stdout
    print(f"its machine was killed: {(flagged := fed.count(bytes([128]) * F))} rounds are flagged")
    sys.exit(int(flagged > 0))
