#!/usr/bin/python3
"""Promise (S11, B12): a pin keeps the checkpoint before its span and the input since, and `audit` and `export` work within it.
A machine that is merely away costs time.

Steps: a run with --retain begins on two machines. Two more are added, and its nodes move to one of them. The first two are switched
off, and a span from their time is pinned, well within what is retained. `pin` exits 0 and says that its checkpoint is gone. The run goes on,
and trimming passes the span. The two machines return with their disks, but the span can never be exported or audited.
With the argument `up` it is pinned just before they are switched off, and all is well.

Cause: coordinator/checkpoints/pins.cpp, pin, counts only the records of machines that are up. Without one it holds no input before the span, so the
checkpoint is of no use, and is deleted, when its holders return."""
# Bug: 824
import re
from support.lab import *

SPAN = ["--from", 6100, "--to", 6400]
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(re.sub(r'(stage = "\w+"\n)', r'\1machine = "m2"\n', GRAPH))
    data = os.urandom(60000 * F); c.cluster(2)
    def feed(first, end):
        need(c("feed", "dish", "--from", first, input=data[first * F:end * F]).returncode == 0 and until(lambda: c.saved() >= end, 60), "feed")
    def up(count): need(until(lambda: (s := c.status()) and sum(m["up"] for m in s["machines"]) == count, 60), f"{count} machines")
    def trimmed_to(round, fed):
        while c.status()["inputs"][0]["first"] < round:
            need(fed < 59000, "not trimmed"); feed(fed, fed + 200); fed += 200; time.sleep(.3)
        return fed
    def pin():
        done = c("pin", *SPAN); print(f"pin: exit {done.returncode}; {done.stderr.decode().strip()}")
        if done.returncode != 0: sys.exit(0 if "up" not in sys.argv and b"trimmed" not in done.stderr else 2)  # It has promised nothing.
    def submit(): need(c("submit", c.graph, "--rate", 4000, "--retain", 14000, "--checkpoint-every", 500).returncode == 0, "submit")
    submit()
    feed(0, 12000); c.agent("m2"); up(3); c.agent("m3"); up(4)
    need(until(lambda: (s := c.status()) and all(n["machine"] == "m2" for n in s["nodes"]), 60), "the nodes did not move")
    need(c("stop").returncode == 0, "stop"); time.sleep(3); submit()
    need(until(lambda: c.status()["inputs"][0]["machines"][0] in ("m2", "m3"), 60), "the feed's head did not move")
    feed(12000, 15000); fed = trimmed_to(1, 15000); need(until(c.healthy, 60), "not healthy")
    if "up" in sys.argv: pin()
    c.kill("m0"); c.kill("m1"); up(2)
    if "up" not in sys.argv: pin()
    feed(fed, 24000); trimmed_to(7000, 24000)
    c.agent("m0"); c.agent("m1"); up(4); need(until(c.healthy, 90), "not healthy")
    need(c("read", "--feed", "dish", *SPAN).stdout == data[6100 * F:6400 * F], "read")
    ends = [c("export", c.root / "archive", *SPAN, timeout=120), c("audit", *SPAN, timeout=120)]
    for done in ends: print(f"{done.args[1]}: exit {done.returncode}; {done.stderr.decode().splitlines()[0]}")
    sys.exit(int(any(done.returncode != 0 for done in ends)))
