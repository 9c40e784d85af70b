#!/usr/bin/env python3
"""docs/promises.md, promise 5: among five or more machines, input is acknowledged only once it would survive the loss of any two.

Three of five machines are off, so nothing new is acknowledged, and status says what is awaited. Output can still be read. Once a third is back, the same client goes on."""
# Bug: 928
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    data = os.urandom(200 * F)
    c.cluster(5)
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit")
    need(c("feed", "dish", input=data[:100 * F]).returncode == 0, "feed")
    need(x := until(lambda: c.saved() >= 100 and c.healthy(), 60), "not healthy")
    away = [name for name in c.machines if name not in x["inputs"][0]["machines"][:2]]
    power_off(c, away)
    (c.root / "more").write_bytes(data[100 * F:])
    with open(c.root / "more", "rb") as more:
        sender = c.start("feed", [T, "feed", *c.at, "dish", "--from", "100"], stdin=more)
    need(until(lambda: (x := c.status()) and "wait for a third" in str(x["problems"]), 60), ("no word", c.status()))
    need(until(lambda: c("read", "out", "--to", 100).returncode == 0, 60), "the output cannot be read")
    has_waited = not until(lambda: sender.poll() is not None, 3) and until(c.status)["inputs"][0]["acked"] == 100
    c.start(away[0])
    need(until(lambda: sender.poll() == 0, 90), "the feed does not go on")
    sys.exit(int(not has_waited or c("read", "--feed", "dish", "--to", 200).stdout != data))
