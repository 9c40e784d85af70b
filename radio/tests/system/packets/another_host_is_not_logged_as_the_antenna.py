#!/usr/bin/python3
"""A second host sends the antenna's station, in its silence or as a `rival` beside it. The receiver names no sender, or
in the `named` cases the antenna's, and then the other host comes first. The feed must have all of the antenna's
samples, and none of the other's."""
# Bug: 839
# Cases: rival, named, named_rival
import socket
import subprocess
import sys
import time

from support.lab import F, FLAG, START, Lab, T, need, ok, until, vdif

RATE, ANTENNA, OTHER = 50, 11, 12
case = "".join(sys.argv[1:])
is_named = "named" in case
disturbed = [OTHER, ANTENNA] if "rival" in case else [OTHER]
seconds = [disturbed if is_named else [ANTENNA], disturbed, [ANTENNA], [ANTENNA]]

with Lab() as c:
    c.run()
    log = c.root / "receive.log"
    receiver = c.start("receive", [T, "receive", *c.at, "dish", "--station", 1, "--listen", "127.0.0.1:7148", "--start",
                                   START, "--sample-rate", RATE * F // 2, "--until", len(seconds) * RATE,
                                   *["--sender", f"127.0.0.{ANTENNA}"] * is_named], stdout=subprocess.DEVNULL)
    need(until(lambda: "listening" in log.read_text()), "it does not listen")
    for number in range(len(seconds) * RATE):
        for host in seconds[number // RATE]:
            with socket.socket(type=socket.SOCK_DGRAM) as wire:
                wire.bind((f"127.0.0.{host}", 0))
                wire.sendto(vdif(number, RATE, bytes([host]) * F), ("127.0.0.1", 7148))
        time.sleep(1 / RATE)
    need(receiver.wait(60) == 0, log.read_text())
    assert f"--sender 127.0.0.{OTHER}" in log.read_text(), log.read_text()
    expected = b"".join((bytes([ANTENNA]) if ANTENNA in hosts else FLAG) * RATE * F for hosts in seconds)
    assert ok(c("read", "--feed", "dish")) == expected
