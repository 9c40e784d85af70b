#!/usr/bin/python3
"""The interface of a receiver's group is deleted and made again, so the kernel has dropped its memberships. The
receiver joins again, and what is sent two seconds later is logged. With `flap` it only goes down and up."""
# Bug: 2501
# Cases: flap
import os
import sys
import time

from support.lab import Lab, T, dish, need, ok, sh, until, write_graph

FRAME, PER_SECOND, GROUP = 2048, 100, "239.23.0.1:23148"


def plug():
    sh("ip", "link", "add", "eth1", "type", "veth", "peer", "name", "port", "netns", far)
    sh(*there, "ip", "link", "set", "port", "master", "br0", "up")
    sh("ip", "address", "add", "10.23.0.2/24", "dev", "eth1")
    sh("ip", "link", "set", "eth1", "up")


def acked():
    return dish(c).get("acked", 0)


with Lab() as c, open("/dev/zero") as zeros:
    far = c.start("far", ["unshare", "--net", "sleep", 1000]).pid
    need(until(lambda: os.readlink(f"/proc/{far}/ns/net") != os.readlink("/proc/self/ns/net")), "no second network")
    there = ["nsenter", f"--net=/proc/{far}/ns/net"]
    sh(*there, "ip", "link", "add", "br0", "type", "bridge", "mcast_snooping", 0)
    sh(*there, "ip", "address", "add", "10.23.0.1/24", "dev", "br0")
    sh(*there, "ip", "link", "set", "br0", "up")
    plug()
    c.cluster(3)
    start = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())
    stream = f"--sample-rate {PER_SECOND * FRAME // 2} --start {start}"
    write_graph(c, f"tidelock receive --listen {GROUP} --interface eth1 --station 0 --sender 0.0.0.0 {stream}",
                frame=FRAME)
    ok(c("submit", c.graph, "--machines", 3))
    need(until(lambda: c.healthy() and dish(c).get("source_pid"), 60), "no receiver")
    c.start("digitiser", [*there, T, "digitise", "--frame", FRAME, "--to", GROUP, "--interface", "br0",
                          *stream.split()], stdin=zeros)
    began = time.time()
    need(until(lambda: acked() > 2 * PER_SECOND, 60), "the stream never came")
    sh("ip", "link", *(["set", "eth1", "down"] if "flap" in sys.argv else ["del", "eth1"]))
    time.sleep(1)
    sh("ip", "link", "set", "eth1", "up") if "flap" in sys.argv else plug()
    first = int((time.time() - began + 2) * PER_SECOND)
    end = first + 2 * PER_SECOND
    assert until(lambda: acked() >= end, 30), f"the log stands at round {acked()}"
    log = c("read", "--feed", "dish").stdout
    assert log[first * FRAME:end * FRAME] == bytes((end - first) * FRAME), "later rounds are flagged"
