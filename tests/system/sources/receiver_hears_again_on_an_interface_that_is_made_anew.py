#!/usr/bin/python3
"""An interface is deleted and made again, as a VLAN or a bond is by `ifdown; ifup`. The kernel has dropped its
multicast memberships, and the receiver joins again."""
# Bug: 2501
import contextlib
import socket
import subprocess
import time

from support.lab import PER_SECOND, RECEIVE, Digitiser, Lab, dish, flagged_rounds, need, ok, until, write_graph

GROUP, ADDRESS = "239.23.0.1", "10.23.0.2"


class ToGroup(Digitiser):
    def run(self):
        out, began = socket.socket(type=socket.SOCK_DGRAM), time.time()
        while self.on:
            with contextlib.suppress(OSError):
                out.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(ADDRESS))
                out.sendto(self.packet(self.sent), (GROUP, 7148))
            self.sent += 1
            time.sleep(max(0, began + self.sent / PER_SECOND - time.time()))


def plug():
    subprocess.run(f"ip link add eth1 type veth peer name far && ip addr add {ADDRESS}/24 dev eth1 && "
                   "ip link set far up && ip link set eth1 up", shell=True, check=True)


with Lab() as c:
    plug()
    c.cluster(3)
    write_graph(c, RECEIVE.replace("127.0.0.1:$PORT", f"{GROUP}:7148 --interface eth1 --sender 0.0.0.0"))
    ok(c("submit", c.graph, "--machines", 3))
    digitiser = ToGroup(c)
    need(until(lambda: dish(c).get("acked", 0) > 2 * PER_SECOND, 60), "no samples")
    subprocess.run(["ip", "link", "del", "eth1"], check=True)
    time.sleep(1)
    plug()
    first = digitiser.sent + 5 * PER_SECOND
    assert until(lambda: dish(c).get("acked", 0) > first + 2 * PER_SECOND, 60), c.status()
    assert flagged_rounds(c, first) == []
