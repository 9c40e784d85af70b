#!/usr/bin/python3
"""A receiver of a very fast stream advises a larger buffer if, and only if, it got less than it would advise."""
# Bug: 2548
import re
import socket
import subprocess

from support.lab import Lab, T, need, until

WANTED, SO_RCVBUFFORCE = 128 << 20, 33

with socket.socket(type=socket.SOCK_DGRAM) as probe:
    try:
        probe.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, WANTED)
    except PermissionError:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, WANTED)
    granted = probe.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // 2

with Lab() as c:
    receiver = c.start("unpack", [T, "unpack", "--listen", "127.0.0.1:7148", "--format", "spead", "--first-sample", 0,
                                  "--sample-rate", 1712000000, "--frame", 131072], stdout=subprocess.DEVNULL)
    said = (c.root / "unpack.log").read_text
    need(until(lambda: "listening on" in said()), "it does not listen")
    receiver.terminate()
    receiver.wait(30)
    assert re.findall(r"rmem_max=(\d+)", said()) == ([str(WANTED)] if granted < WANTED else []), said()
