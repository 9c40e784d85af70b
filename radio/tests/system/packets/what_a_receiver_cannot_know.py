#!/usr/bin/python3
"""Shows each limit of journal/observatory/what-a-receiver-cannot-know.md, and that it costs no more than is said
there. It prints the feed as runs of equal rounds; 128 is a flag."""
# Bug: 839
# Cases: ahead_of_utc, death, cut_off
import itertools
import os
import signal
import socket
import struct
import subprocess
import sys
import time

from support.lab import SECONDS, Lab, T, design, feed_status, need, ok, until, vdif

RATE, SIZE, FLAGGED = 50, 2048, 128


def receive(feed="ant0", port=7148, *options):
    name = f"receive{len(c.procs)}"
    process = c.start(name, [T, "receive", *c.at, feed, "--station", 1, "--listen", f"127.0.0.1:{port}", *options,
                             "--sender", "127.0.0.11,127.0.0.12"], stdout=subprocess.DEVNULL)
    need(until(lambda: "listening" in (c.root / f"{name}.log").read_text()), "it does not listen")
    return process


def packets(first_s, end_s, value):
    return [vdif(n, RATE, bytes([value]) * SIZE) for n in range(first_s * RATE, end_s * RATE)]


def send(by_host, port=7148):
    for abreast in zip(*by_host.values()):
        for host, packet in zip(by_host, abreast):
            with socket.socket(type=socket.SOCK_DGRAM) as wire:
                wire.bind((f"127.0.0.{host}", 0))
                wire.sendto(packet, ("127.0.0.1", port))
        time.sleep(1 / RATE)


def seconds(count):
    """What the middle round of each has."""
    need(until(lambda: feed_status(c, "ant0")["acked"] >= count * RATE), "the feed did not go on")
    rounds = ok(c("read", "--feed", "ant0"))[::SIZE]
    print([(value, len(list(run))) for value, run in itertools.groupby(rounds)])
    return list(rounds[RATE // 2:count * RATE:RATE])


def false_jump():
    receive("ant0", 7148, "--hold", 4)
    send({11: packets(0, 1, 1) + packets(50, 53, 2) + packets(4, 5, 1)})
    assert seconds(53) == [1] + [FLAGGED] * 49 + [2] * 3


def ahead_of_utc():
    def stamped_now(packet):  # From 2020, which is epoch 40.
        second, frame = struct.unpack_from("<2I", packet)
        return struct.pack("<2I", second - SECONDS + start - 1577836800, 40 << 24 | frame & 0xFFFFFF) + packet[8:]

    start = int(time.time())
    receive("ant0", 7148, "--start", time.strftime("%FT%T", time.gmtime(start)))
    send({11: map(stamped_now, packets(0, 1, 1) + packets(50, 56, 2) + packets(7, 8, 1))})
    assert seconds(8) == [1] + [FLAGGED] * 6 + [1]


def death():
    first = receive()
    send({11: packets(0, 1, 1)})
    seconds(1)
    first.send_signal(signal.SIGSTOP)
    send({11: packets(1, 2, 1)})
    first.kill()
    first.wait()
    receive()
    send({11: packets(2, 3, 1)})
    assert seconds(3) == [1, FLAGGED, 1]


def cut_off():
    first = receive()
    receive("ant1", 7149)
    first.send_signal(signal.SIGSTOP)
    send({11: packets(0, 1, 1)})
    for second in itertools.takewhile(lambda _: feed_status(c, "ant0")["acked"] < RATE, range(60)):
        send({12: packets(second, second + 1, 2)}, 7149)
    first.send_signal(signal.SIGCONT)
    assert seconds(1) == [FLAGGED]
    os.environ["TMPDIR"] = str(c.root)
    assert until(lambda: ok(c("read", "--feed", "ant0", "--kept", "--to", RATE)) == b"\x01" * RATE * SIZE)


with Lab() as c:
    design(c.graph, "--inputs", 2, "--radius", 20, "--bandwidth", RATE * SIZE // 2, "--channels", 64,
           "--integration", 16, "--flag-silent", 3 * ("cut_off" in sys.argv))
    c.run()
    globals()[sys.argv[1] if sys.argv[1:] else "false_jump"]()
