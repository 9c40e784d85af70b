#!/usr/bin/env python3
"""`read --follow` waits through any failure (R2), and the clients of `run` go on when it is restarted (P12).

Steps: of two feeds, `dish` has 1000 rounds and `other` 500. `read dish --feed --follow` has given all 1000. `run` is killed and started again.
Nothing is restored or lost, yet the follower exits 1: "now has another version of run g, which lacks the input of rounds ... up to 1000".
With the argument `level`, both feeds have 1000 rounds, and it goes on."""
# Bug: 311
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.graph.write_text(GRAPH + '[[node]]\nname = "other"\nstage = "input"\n[[link]]\nfrom = "other"\nto = "sum"\n')
    data = os.urandom(1100 * F)
    def start(): return c.run("--machines", 3, "--rounds", 10**9)
    def feed(name, first, end): need(c("feed", name, "--from", first, input=data[first * F:end * F]).returncode == 0, "feed")
    def given(): return (c.root / "followed").read_bytes()
    def said(): return (c.root / "follower.log").read_text()

    run = start(); feed("dish", 0, 1000); feed("other", 0, 1000 if sys.argv[1:] == ["level"] else 500)
    with open(c.root / "followed", "wb") as out: follower = c.start("follower", [T, "read", *c.at, "dish", "--feed", "--follow"], stdout=out)
    need(until(lambda: len(given()) == 1000 * F, 60), "not followed")
    run.kill(); run.wait(); need(until(lambda: "waiting at round" in said(), 60), "the follower does not wait")
    start(); feed("dish", 1000, 1100); until(lambda: given() == data or follower.poll() is not None, 60)
    print(f"follower: exit {follower.poll()}, {len(given()) // F} of 1100 rounds;", said().splitlines()[-1])
    sys.exit(0 if given() == data else 1)
