#!/usr/bin/env python3
"""`--listen` and `digitise --to` take a link-local IPv6 address, with its scope."""
# Bug: 1269
# Cores: 1
import subprocess
import sys
from pathlib import Path

from support.lab import Lab, T, need, tl, until

ADDRESS = "[fe80::1%lo]:7148"
STREAM = ["--frame", 4096, "--sample-rate", 2048000, "--start", "2027-01-01T00:00:00"]
FRAMES = bytes(range(64)) * 64 * 20

need(subprocess.run("ip addr add fe80::1/64 dev lo nodad".split()).returncode == 0, "the address")
with Lab() as c:
    listener = c.start("unpack", [T, "unpack", *STREAM, "--listen", ADDRESS, "--until", 20], stdout=subprocess.PIPE)
    until(lambda: listener.poll() is not None or ":1BEC " in Path("/proc/net/udp6").read_text())
    tl("digitise", *STREAM, "--to", ADDRESS, input=FRAMES)
    got = listener.communicate(timeout=30)[0]
    print(len(got), "bytes:", (c.root / "unpack.log").read_text())
    sys.exit(int(got != FRAMES))
