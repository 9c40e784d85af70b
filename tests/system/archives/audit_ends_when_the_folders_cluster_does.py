#!/usr/bin/env python3
"""A command must not hang. `audit`, `replay` and `import` with --dir wait for ever, and without a word, if the folder's cluster ends under them.
That needs no fault: `tidelock run` ends when its own run does, and a cluster that another `audit`, `replay`, `pin` or `delete` has started in
a stopped folder ends with that command. Yet all of these work on a stopped folder, and `read`, `feed` and `export` notice the same event.

Steps: `tidelock run --rounds N`; shortly before its end start an audit and a replay of it; wait 60 s after it has ended."""
# Bug: 232
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    run = c.run("--rounds", 24000, "--synthetic", 1); need(until(lambda: c.saved() >= 19000, 60), "not saved")
    commands = {"audit": c.start("audit", [T, "audit", *c.at]), "replay": c.start("replay", [T, "replay", *c.at, "--name", "again"])}
    need(run.wait(60) == 0, "run"); ended = time.time()
    until(lambda: all(p.poll() is not None for p in commands.values()), 60)
    for name, p in commands.items():
        last = ((c.root / f"{name}.log").read_text().splitlines() or [""])[-1]
        print(f"{name}: {'STILL WAITING' if p.poll() is None else f'exit {p.poll()}'} {time.time() - ended:.0f} s after the cluster ended; last words: {last!r}")
    sys.exit(int(any(p.poll() is None for p in commands.values())))
