#!/usr/bin/env python3
"""A command's text arrives whole, also if its standard output is a socket that is full, and that whoever shares it has
made non-blocking. With --control the socket blocks."""
# Bug: 2242
# Open: always
import contextlib
import socket
import subprocess
import sys

from support.lab import Lab, T, ok, tl, until

with Lab() as c:
    text = ok(tl("check", c.graph))
    ours, theirs = socket.socketpair()
    theirs.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while True:
            theirs.send(bytes(4096))
    is_control = "--control" in sys.argv
    theirs.setblocking(is_control)
    command = subprocess.Popen([T, "check", c.graph], stdout=theirs.fileno())
    theirs.close()
    until(lambda: command.poll() is not None, 2 if is_control else 15)
    got = ours.makefile("rb").read().lstrip(b"\0")
    print(f"exit {command.wait()}, with {len(got)} bytes of {len(text)}")
    sys.exit(int(command.returncode != 0 or got.count(b"\n") != text.count(b"\n")))
