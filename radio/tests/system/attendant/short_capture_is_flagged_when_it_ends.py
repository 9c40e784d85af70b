#!/usr/bin/env python3
"""A hang, which the fix of 921 causes. docs/correlator.md (C8): an antenna that has been silent for --flag-silent is flagged, and the night goes on without it.

Each source is `recording | tidelock vdif --thread N`, or with `pcap` it is `capture | tidelock receive --pcap /dev/stdin --port N`, on one file that has all three antennas. One antenna
fell silent early in that file. Its source reads on to the file's end, which takes a few seconds, and is started again and again. Each time it passes for one that is catching up,
so the antenna is never flagged, and the run stands for good. With TAIL=0 that source's file ends with its antenna's last packet, and the run is done.

Cause: Sources::note_failure (src/agent/sources/sources.cpp) learns where a source fell short from is_at(), which is forgotten a second after the source has last moved on."""
# Bug: 981
# Cases: pcap
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, SIZE, DIES, TOTAL, LIMIT = 100, 256, 1000, 4000, 15
kind = "pcap" if "pcap" in sys.argv else "vdif"
if "play" in sys.argv:  # At ten times the graph's rate.
    def record(n, antenna):
        frame = bytearray(vdif(n, RATE, b"\x05" * SIZE)); frame[14] = antenna; udp = struct.pack(">4H", 5000, 7148 + antenna, 8 + len(frame), 0) + frame
        packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 239, 10, 0, 1) + udp
        return frame if kind == "vdif" else struct.pack("<4I", 1000 + n // RATE, n % RATE * 10000, len(packet), len(packet)) + packet
    if kind == "pcap": sys.stdout.buffer.write(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
    others = record(0, 3) * 2000 * (kind == "pcap")  # The rest of the array.
    for n in range(0, DIES if sys.argv[-1] == "2" and os.environ.get("TAIL") == "0" else TOTAL, 50):
        time.sleep(5 / RATE); sys.stdout.buffer.write(b"".join(record(m, a) for m in range(n, n + 50) for a in [0, 1] + [2] * (m < DIES)) + others); sys.stdout.flush()
    sys.exit()

with Lab() as c:
    reader = f"tidelock vdif --frame {SIZE} --from {{from}} --start {START} --sample-rate {RATE * SIZE // 2}" if kind == "vdif" else "tidelock receive --pcap /dev/stdin --station 1 --sender 0.0.0.0 --port {7148+input}"
    design(c.graph, "--inputs", 3, "--bandwidth", RATE * SIZE // 2, "--channels", 8, "--integration", 128, "--flag-silent", LIMIT,
           "--source", f"{sys.executable} {os.path.abspath(__file__)} play {kind} {{input}} | {reader} --thread {{input}}")
    c.cluster(3); ok(c("submit", c.graph, "--machines", 3, "--rounds", TOTAL), "submit")
    need(until(lambda: time.sleep(.5) or feed_status(c, "ant2")["acked"] >= DIES and feed_status(c, "ant0")["acked"] > DIES + 500, 90), "the night did not begin"); began = time.time()
    went_on = until(lambda: time.sleep(.5) or feed_status(c, "ant2")["acked"] > DIES + 100, 6 * LIMIT)
    print(f"after {time.time() - began:.0f} s:", {feed["name"]: feed["acked"] for feed in c.status()["inputs"]}, c.status()["problems"])
    sys.exit(int(not went_on))
