#!/usr/bin/env python3
"""A wrong answer. O9, and docs/digitisers.md: "A receiver takes the stream that it is told to"; bugs 365, 504 and 918 again.

Two stations reach one port. A receiver hears both for seconds, while their stamps are still before its first round, and then takes the one that
happens to come first in that round.
  (default) A capture is logged up to round 1000, and then the rest is, by the same command. The feed is station 1 up to there and station 2 from there on; both exit 0.
  ports     The same for two polarisations that have one station and two ports.
  live      Two stations are sending before round 0, as when the receivers are started ahead of the night. It logs one of them, by chance, instead of none.
With CONTROL=1 the capture is logged in one go, and all is of one station; the live receiver starts after round 0, and takes none."""
# Bug: 778
# Cases: ports, live
import sys
sys.dont_write_bytecode = True
from support.lab import *

def capture(path, packets):
    """Of (seconds, port, payload), all from one host."""
    def record(seconds, port, payload):
        udp = struct.pack(">4H", 5000, port, 8 + len(payload), 0) + payload
        packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 239, 10, 0, 1) + udp
        return struct.pack("<4I", *divmod(round(1e6 * (1000 + seconds)), 10**6), len(packet), len(packet)) + packet
    path.write_bytes(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(record(*each) for each in packets)); return path

RATE, TOTAL, CUT, CONTROL = 500, 3000, 1000, "CONTROL" in os.environ
OPTIONS = ["--start", START, "--sample-rate", RATE * F // 2]
def packet(n, stream): return vdif(n, RATE, bytes([stream]) * (F - 1) + b"\x09", station=1 if "ports" in sys.argv else stream)
def streams(c): return [frame[0] for log in [ok(c("read", "--feed", "dish"), "read")] for at in range(0, len(log), F) if (frame := log[at:at + F]) != FLAG * F]

with Lab() as c:
    c.run()
    if "live" in sys.argv:
        at = port(); said = lambda: (c.root / "receiver.log").read_text()
        receiver = c.start("receiver", [T, "receive", *c.at, "dish", "--listen", f"127.0.0.1:{at}", *OPTIONS])
        need(until(lambda: f":{at:04X} " in Path("/proc/net/udp").read_text()), "the receiver did not start")
        out, began, first = socket.socket(type=socket.SOCK_DGRAM), time.time(), RATE if CONTROL else -2 * RATE
        for n in range(first, first + 5 * RATE):
            for stream in (2, 1): out.sendto(packet(n, stream), ("127.0.0.1", at))
            time.sleep(max(0, began + (n - first) / RATE - time.time()))
        receiver.wait(60); logged = streams(c)
        print(f"{len(logged)} rounds of stations {set(logged)} are logged; {said().splitlines()[-1]}")
        sys.exit(int(bool(logged) or receiver.returncode != 2 or not all(f"--station {n} --sender 127.0.0.1" in said() for n in (1, 2))))
    # Which of the two comes first varies.
    night = capture(c.root / "night.pcap", [(n / RATE, 7148 + stream * ("ports" in sys.argv), packet(n, stream))
                                           for n in range(TOTAL) for stream in ((1, 2) if n % 3 == 0 else (2, 1))])
    stream = "--to 239.10.0.1:7149" if "ports" in sys.argv else "--station 1"
    codes = [log_capture(c, stream, "receive", "dish", "--pcap", night, *OPTIONS, "--until", end).returncode for end in ([TOTAL] if CONTROL else [CUT, TOTAL])]
    logged = streams(c)
    print(f"receive exits {codes}; the feed has {logged.count(1)} rounds of one stream and {logged.count(2)} of the other")
    sys.exit(int(logged != [1] * TOTAL))
