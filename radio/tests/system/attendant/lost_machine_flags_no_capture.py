#!/usr/bin/env python3
"""A loss, which the fixes of 500, 607 and 730 miss. docs/correlator.md (C8): "A slow disk, a lost machine or a cut-off cluster flags nothing", and a source that is
going through rounds which the log has, after a restart, is not silent.

Each source is `capture | tidelock receive --pcap /dev/stdin`, or with `vdif` it is `recording | tidelock vdif --from {from}`. The file is read at four times the graph's rate. After 30 s the
machine of one head is killed. The new source passes over what the log has, but tells nobody, and the attendant logs flags over rounds that the file has. With KILL=0 nothing is flagged.

Cause: only `feed` and the agent's own pump report that they are catching up (SourceReport::is_catching_up)."""
# Bug: 921
# Cases: vdif
import sys
sys.dont_write_bytecode = True
from support.lab import *

RATE, SIZE, BEFORE = 500, 256, 30
kind = "vdif" if "vdif" in sys.argv else "pcap"
if "play" in sys.argv:
    def record_of_others(n):
        packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B4H", 0x45, 0, 28, 0, 0, 64, 17, 0, 10, 0, 0, 2, 239, 10, 0, 2, 5000, 7149, 8, 0)
        return struct.pack("<4I", 1000 + n // RATE, n % RATE * 2000, len(packet), len(packet)) + packet
    def record(n):
        frame = vdif(n, RATE, b"\x05" * SIZE); udp = struct.pack(">4H", 5000, 7148, 8 + len(frame), 0) + frame
        packet = bytes(12) + b"\x08\x00" + struct.pack(">BBHHHBBH8B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 10, 0, 0, 1, 239, 10, 0, 1) + udp
        return frame if kind == "vdif" else struct.pack("<4I", 1000 + n // RATE, n % RATE * 2000, len(packet), len(packet)) + packet + 15 * record_of_others(n)
    if kind == "pcap": sys.stdout.buffer.write(struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
    began = time.time()
    for n in range(0, 10**6, 50): time.sleep(max(0, began + n / (4 * RATE) - time.time())); sys.stdout.buffer.write(b"".join(map(record, range(n, n + 50)))); sys.stdout.flush()

with Lab() as c:
    reader = "tidelock vdif --frame 256 --from {from} --start 2027-03-01T03:00:00 --sample-rate 64000" if kind == "vdif" else "tidelock receive --pcap /dev/stdin --station 1 --sender 0.0.0.0 --port 7148"
    design(c.graph, "--inputs", 3, "--bandwidth", 64000, "--channels", 8, "--integration", 128, "--flag-silent", 3, "--source", f"{sys.executable} {__file__} play {kind} | {reader}")
    c.cluster(5); ok(c("submit", c.graph, "--machines", 5), "submit")
    need(until(lambda: time.sleep(.5) or c.saved() > BEFORE * RATE, 90), "the night did not begin")
    feeds = {f"ant{i}": feed_status(c, f"ant{i}") for i in range(3)}
    need(not any(feed["flagged"] for feed in feeds.values()), "flags before the fault")
    heads = [feed["machines"][0] for feed in feeds.values()]; victim = min(heads, key=heads.count)
    if os.environ.get("KILL") != "0": c.kill(victim)
    need(until(lambda: time.sleep(.5) or c.saved() > (BEFORE + 20) * RATE, 120), "the run did not go on")
    flagged = 0
    for name, feed in feeds.items():
        log = ok(c("read", "--feed", name), "read"); flagged += log.count(FLAG)
        print(f"{name}: head was {feed['machines'][0]}; {log.count(FLAG) // SIZE} of {len(log) // SIZE} rounds are flags; the last is flags: {log[-1:] == FLAG}")
    print("killed", victim, c.status()["problems"])
    sys.exit(int(flagged > 0))
