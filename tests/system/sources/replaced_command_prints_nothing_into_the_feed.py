#!/usr/bin/env python3
"""A wrong answer, which the fix of 924 causes. docs/sources.md: after a change of command "the sources that have changed start again"; only "a receiver and its standby" wait for each other.

A feed with `standby = true` is given the wrong recording, by a command that takes a while to begin. Before it has printed anything, the operator submits the right one, and that exits 0.
The old command is left running, and what it prints 4 s later is logged for good. The right one is then refused for printing other bytes. With `alone` there is no standby, and all is right.

Only a receiver can now have a standby. So each submission with one must be refused, and is made again without; nothing of the old command may be logged."""
# Bug: 984
# Cases: alone
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); ready = c.root / "ready"
    def submit(name, value, *more, standby=False):
        (c.root / name).write_bytes(value * FRAME * 1000)
        write_graph(c, f"until [ -e {ready} ]; do sleep .1; done; cat {c.root / name}", standby=standby)
        return c("submit", c.graph, *more)
    def accept(*words): need(submit(*words).returncode == 0, "submit")
    def refuse_standby(*words):
        if "alone" in sys.argv: return
        answer = submit(*words, standby=True); print(answer.stderr.decode())
        if answer.returncode == 0 or b"only a receiver can" not in answer.stderr: sys.exit(1)
    refuse_standby("wrong", b"\x02", "--machines", 3); accept("wrong", b"\x02", "--machines", 3); need(until(lambda: dish(c).get("source_pid")), "no source"); time.sleep(4)
    refuse_standby("right", b"\x01"); accept("right", b"\x01"); time.sleep(4); need(dish(c)["acked"] == 0, "something is logged"); ready.touch()
    need(until(lambda: dish(c).get("acked"), 60), "nothing is logged"); until(lambda: dish(c).get("acked") == 1000, 10); time.sleep(2); log = c("read", "--feed", "dish").stdout
    print(f"{log.count(2) // FRAME} rounds are of the old command, and {log.count(1) // FRAME} of the new; problems: {c.status()['problems']}")
    sys.exit(int(2 in log))
