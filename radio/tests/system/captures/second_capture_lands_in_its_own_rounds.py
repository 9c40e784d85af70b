#!/usr/bin/env python3
"""A wrong answer, and a loss. O9 and docs/digitisers.md: "Time stamps decide the rounds", and `receive` "goes on from the feed's last round".

One stream was captured in two files, as `tcpdump -C` writes them: seconds 0 to 2, and 2 to 6. Each is given to `tidelock receive --pcap` in turn, with
the options as in the guide's example (no time of round 0). Both exit 0. But each takes its own first packet for round 0, so the second drops its first two
seconds as "logged already", and the rest is acknowledged two seconds early, for good. That is so for SPEAD into a correlator, whose start is known, and for
VDIF into a graph of one's own (case vdif). `feed --vdif --from N` does the same with two recordings (case feed).
With ORIGIN=1 the origin is given, and all is right. The promise also holds if the second command refuses."""
# Bug: 505
# Cases: vdif, feed
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE = 500, 256
case = sys.argv[1] if sys.argv[1:] else "spead"
def samples(n): return bytes([1 + n // 100, 1 + n % 100]) * (SIZE // 2)
def spead(n):
    codes = 0
    for value in samples(n): codes = codes << 10 | value << 2
    payload = codes.to_bytes(SIZE * 10 // 8, "big")
    items = [(1, n + 1), (2, len(payload)), (3, 0), (4, len(payload)), (0x1600, 10**9 + n * SIZE), (0x3101, 0)]
    return struct.pack(">8Q", 0x530402060000 << 16 | 7, *(1 << 63 | key << 48 | value for key, value in items), 0x3300 << 48) + payload
def capture(path, numbers, packet):
    with open(path, "wb") as file:
        file.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101))
        for n in numbers:
            udp = struct.pack(">4H", 1, 7148, 8 + len(packet(n)), 0) + packet(n)
            ip = struct.pack(">BBHHHBBH4s4s", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, b"\x0a\0\0\1", b"\x0a\0\0\2") + udp
            file.write(struct.pack("<4I", 1800000000 + n // PER_SECOND, n % PER_SECOND * 2000, len(ip), len(ip)) + ip)

with Lab() as c:
    if case == "spead":
        design(c.graph, "--inputs", 2, "--real", "--bandwidth", 64000, "--channels", 8, "--integration", 128)
        node, packet, options, origin = "ant0", spead, ["--format", "spead"], ["--first-sample", 10**9]
    else:
        node, packet, options, origin = "dish", lambda n: vdif(n, PER_SECOND, samples(n)), ["--sample-rate", 64000], ["--start", START]
    if os.environ.get("ORIGIN"): options += origin
    c.run()
    for numbers in (range(0, 1000), range(1000, 3000)):
        if case == "feed":
            done = c("feed", node, "--vdif", "--from", numbers[0], *options, input=b"".join(map(packet, numbers)))
        else:
            capture(c.root / "part.pcap", numbers, packet); done = c("receive", node, "--pcap", c.root / "part.pcap", "--port", 7148, *options)
        print(f"packets {numbers[0]} to {numbers[-1]}: exit {done.returncode}; {done.stderr.decode().strip()}")
        if done.returncode == 2 and b"round 0" in done.stderr: sys.exit(0)
        ok(done)
    feed = ok(c("read", "--feed", node), "read"); packets = [(feed[at] - 1) * 100 + feed[at + 1] - 1 for at in range(0, len(feed), SIZE)]
    wrong = [(round, n) for round, n in enumerate(packets) if round != n]
    print(f"the feed has {len(packets)} rounds of 3000, and {len(wrong)} have the packet of another; the first (round, packet): {wrong[:1]}")
    sys.exit(int(bool(wrong) or len(packets) != 3000))
