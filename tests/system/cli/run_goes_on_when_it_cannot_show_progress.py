#!/usr/bin/env python3
"""A command must not crash. If standard error cannot be written, because the terminal has gone (`tidelock run ... & disown`, and a logout) or the
log's disk is full, the next progress line ends the whole cluster and its observation, and `run` dies of SIGABRT. `audit`, `replay`, `export`
and `import` abort in the same way, even after their work is done."""
# Bug: 244
import sys
sys.dont_write_bytecode = True
from support.lab import *
import pty, resource

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with Lab() as c:
    terminal, device = pty.openpty(); c.at = ["--dir", str(c.root / "night")]
    run = c.start("run", [T, "run", c.graph, *c.at, "--rounds", 20000, "--synthetic", 1], stderr=device); os.close(device)
    need(until(lambda: c.saved() >= 2000), "not saved"); os.close(terminal)  # No SIGHUP is sent, as after `disown`.
    code = run.wait(90); rounds = len(c("read", "out").stdout) // F
    print(f"run: exit {code}, with {rounds} of 20000 rounds saved")
    bad = code != 0 or rounds != 20000
    reader, pipe = os.pipe(); os.close(reader)
    for what, how in (("a full disk", {"stderr": open("/dev/full", "w")}), ("a closed pipe", {"stderr": pipe}), ("nothing", {"preexec_fn": lambda: os.close(2)})):
        codes = [c.start("other", [T, *words, *c.at], **how).wait(90) for words in (["audit", "--to", 100], ["read", "typo"])]
        print(f"with {what} for standard error, audit and a mistyped read exit", *codes); bad |= codes != [0, 2]
    sys.exit(int(bad))
