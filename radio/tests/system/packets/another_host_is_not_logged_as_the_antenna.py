#!/usr/bin/python3
"""A second host sends the antenna's station from the start, alone or as a `rival` beside it, and later again. The
receiver names the antenna's host in the `named` cases, and otherwise listens on loopback, where that is 127.0.0.1.
The feed must have all of the antenna's samples, and none of the other's. On any other address a receiver that is
`unnamed` must refuse to begin."""
# Bug: 839
# Cases: rival, named, named_rival, unnamed
import socket
import subprocess
import sys
import time

from support.lab import F, FLAG, START, Lab, T, need, ok, until, vdif

case = "".join(sys.argv[1:])
is_named = case.startswith("named")
RATE, ANTENNA, OTHER = 50, 11 if is_named else 1, 12
disturbed = [OTHER, ANTENNA] if "rival" in case else [OTHER]
seconds = [disturbed, [ANTENNA], disturbed, [ANTENNA], [ANTENNA]]
address = "0.0.0.0:7148" if case == "unnamed" else "127.0.0.1:7148"

with Lab() as c:
    c.run()
    log = c.root / "receive.log"
    receiver = c.start("receive", [T, "receive", *c.at, "dish", "--station", 1, "--listen", address, "--start",
                                   START, "--sample-rate", RATE * F // 2, "--until", len(seconds) * RATE,
                                   *["--sender", f"127.0.0.{ANTENNA}"] * is_named], stdout=subprocess.DEVNULL)
    if case == "unnamed":
        with socket.socket(type=socket.SOCK_DGRAM) as wire:
            wire.bind((f"127.0.0.{OTHER}", 0))
            for number in range(60 * RATE):
                wire.sendto(vdif(number, RATE, bytes([OTHER]) * F), ("127.0.0.1", 7148))
                time.sleep(1 / RATE)
                if receiver.poll() is not None:
                    break
        assert receiver.poll() == 2 and f"--sender 127.0.0.{OTHER}" in log.read_text(), log.read_text()
        assert ok(c("read", "--feed", "dish")) == b""
        sys.exit()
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
