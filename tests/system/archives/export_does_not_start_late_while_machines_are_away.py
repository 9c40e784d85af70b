#!/usr/bin/python3
"""Promise (A6, docs/archive.md): an export has all that was saved, or exits 1. With --retain it starts at the earliest checkpoint
after the trimmed rounds, and one of a whole run names what it lacks.

Steps: a run with --retain begins on two machines. Two more are added, and its nodes move to one of them. When it is done, the
first two are switched off. Every retained round can still be read. `export` exits 0 with an archive that starts thousands of rounds
later than it does with all machines up, and says of nothing that it is "not in it". Whoever then deletes the run has lost them.
With the argument `up`, no machine is switched off, and all is well. With `gone` the two are forgotten, and it must say what it lacks.

Cause: archive/export_plan.cpp, find_start, passes over any checkpoint that the machines which are up cannot give, and
linux/cluster/served_observation.cpp lists only theirs. Neither asks whether a machine that is away may have an earlier one."""
# Bug: 818
# Cases: up, gone
import re
from support.lab import *

ROUNDS = 20000

def export(c, name):
    done = c("export", c.root / name, "--quick", "--run", "g", timeout=120); said = done.stderr.decode()
    print(f"export {name}: exit {done.returncode}; {said.strip()}")
    return done.returncode, said, (found := re.search(r"rounds (\d+) up to \d+ are in", said)) and int(found[1])

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(re.sub(r'(stage = "\w+"\n)', r'\1machine = "m2"\n', GRAPH))
    data = os.urandom(ROUNDS * F); c.cluster(2)
    need(c("submit", c.graph, "--rounds", ROUNDS, "--rate", 4000, "--retain", 14000, "--checkpoint-every", 500).returncode == 0, "submit")
    need(c("feed", "dish", input=data[:12000 * F]).returncode == 0 and until(lambda: c.saved() >= 12000, 60), "feed")
    c.agent("m2"); need(until(lambda: (s := c.status()) and len(s["machines"]) == 3, 60), "m2")
    c.agent("m3"); need(until(lambda: (s := c.status()) and all(n["machine"] == "m2" for n in s["nodes"]), 60), "the nodes did not move")
    need(c("feed", "dish", "--from", 12000, input=data[12000 * F:]).returncode == 0, "feed")
    need(until(lambda: (s := c.status()) and s["state"] == "done" and not s["problems"], 90), "not done")
    code, said_at_first, earliest = export(c, "all-up"); need(code == 0, "export")
    if "up" not in sys.argv:
        c.kill("m0"); c.kill("m1")
        need(until(lambda: (s := c.status()) and sum(m["up"] for m in s["machines"]) == 2, 60), "the machines are not seen to be off")
    if "gone" in sys.argv: need(all(c("forget", m).returncode == 0 for m in ("m0", "m1")), "forget")
    need(until(lambda: c("read", "--feed", "dish", "--from", earliest, "--to", ROUNDS).stdout == data[earliest * F:], 60), "cannot read")
    code, said, first = export(c, "later")
    if "up" in sys.argv: sys.exit(int((code, first) != (0, earliest) or ("not in it" in said) != ("not in it" in said_at_first)))
    if "gone" in sys.argv: sys.exit(int(code != 0 or (first > earliest + 500 and "not in it: rounds" not in said)))
    if code == 0: sys.exit(int(first > earliest))  # A busy host may have had the early checkpoints copied.
    audit = c("audit", timeout=120); print("audit: exit", audit.returncode, audit.stdout, audit.stderr)
    named = re.search(r"--from (\d+)", said)
    if code != 1 or not named or (audit.returncode == 0 and int(re.search(rb"rounds (\d+)", audit.stdout)[1]) > earliest + 500): sys.exit(1)
    sys.exit(int(c("export", c.root / "span", "--quick", "--from", named[1], timeout=120).returncode != 0))
