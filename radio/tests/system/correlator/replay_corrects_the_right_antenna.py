#!/usr/bin/env python3
"""A wrong answer. docs/correlator.md: "A span that is replayed through another graph obeys every order given before it [...] Where that
cannot be done, `replay` refuses", as it does when "the new layout numbers the antennas differently, and corrections go by number".

It refuses only if such a correction came before the span's checkpoint. From round 0 (which the same table gives as the remedy for its
other refusals), or if the order lies inside the span, it exits 0 and applies the correction to another antenna: here the operator flags
`a`, which sends rubbish, and the replay flags the good `b` and keeps `a` at full weight."""
# Bug: 250
import sys
sys.dont_write_bytecode = True
from support.lab import *

ROUNDS, LENGTH, ARRAY = 4000, 128, ("--bandwidth", 64000, "--channels", 8, "--control")
PLACES = {"a": "0 0 0", "b": "300 0 0", "c": "0 200 0"}
with Lab() as c:
    def plan(path, names):
        (c.root / "layout").write_text("".join(f"{name} {PLACES[name]}\n" for name in names))
        return design(path, *ARRAY, "--layout", c.root / "layout", "--dut1=0", "--integration", LENGTH)
    def flagged(run, names):
        output = ok(c("read", "--run", run, "visibilities", "--from", 3400, "--to", 3900), "read")
        _, sums = list(integrations(output, first_slice, LENGTH, 8, 3).values())[-1]
        return [name for i, name in enumerate(names) if sums[4, i, i][1] == 0]
    first_slice = plan(c.graph, "abc"); plan(c.root / "sorted.toml", "bac")
    c.run("--name", "dusk", "--rate", "max", "--checkpoint-every", 500)
    def feed(first, end):
        for name in "abc": ok(c("feed", name, "--from", first, input=ok(tl("sky", c.graph, name, "--from", first, "--until", end))), "feed")
    feed(0, 2500); need(until(lambda: c.saved() >= 2500), "not saved")
    print(ok(c("operate", input=b"correct a gain=0\n"), "operate").decode().strip())
    feed(2500, ROUNDS); need(until(lambda: c.saved() >= ROUNDS), "not saved")
    need(flagged("dusk", "abc") == ["a"], "the run did not flag a")
    wrong = False
    for run, first in (("whole", 0), ("span", 2000)):
        done = c("replay", "--run", "dusk", "--name", run, "--graph", c.root / "sorted.toml", "--from", first, "--to", 3900)
        need(done.returncode in (0, 2), done.stderr)
        found = flagged(run, "bac") if done.returncode == 0 else None
        print(f"replay --from {first}: exit {done.returncode};", f"it flags {found}, and the order was for ['a']" if found is not None else done.stderr.decode().strip())
        wrong |= found not in (None, ["a"])
    sys.exit(int(wrong))
