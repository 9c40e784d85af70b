#!/usr/bin/python3
"""docs/correlator.md: `scan now` begins with the next integration, and no sum holds another field.

The operator loads a bandpass, with a line for each channel of each antenna. Once that is confirmed, or refused
by name, the dishes move, and `scan now` follows. The scan must begin within --lead and an integration. With --control
the file has one line."""
# Bug: 1923
import re
import sys

from support.lab import Lab, design, feed_status, need, ok, until

RATE, CHANNELS, LENGTH, SAMPLED = 500, 1024, 128, 1000
ANTENNAS = [f"ant{n}" for n in range(4)]

with Lab() as c:
    design(c.graph, "--inputs", len(ANTENNAS), "--bandwidth", RATE * 2048, "--channels", CHANNELS, "--frame", 4096,
           "--integration", LENGTH, "--control")
    c.run()
    for name in ANTENNAS:
        ok(c("feed", name, input=bytes(range(16)) * 256 * SAMPLED), "feed")
    need(until(lambda: feed_status(c, "control")["acked"] > SAMPLED), "the attendant did not start")
    lines = [f"{name} {channel} 0.9 10\n" for name in ANTENNAS for channel in range(CHANNELS)]
    (c.root / "gains.txt").write_text("".join(lines[:1] if "--control" in sys.argv else lines))
    done = c("operate", input=f"gains {c.root / 'gains.txt'}\n".encode())
    print((done.stdout + done.stderr).decode().strip())
    need(done.returncode == 0 or (done.returncode == 2 and b"correlator --gains" in done.stderr), "gains")
    answer = ok(c("operate", input=b"scan now new 210 -40\n"), "scan").decode()
    late = int(re.search(r"from round (\d+)", answer)[1]) - SAMPLED
    print(f"{answer.strip()}: {late / RATE:.1f} s after the order")
    sys.exit(int(late > 2 * RATE))
