#!/usr/bin/env python3
"""Promise 2: a saved round is never lost, and that "holds while one sound copy is left". Here the system deletes that copy itself.

A holder of a feed is away, and its copy is rebuilt on a spare machine. One round then rots on the present holders, and nobody has read it yet.
The former holder returns with that round sound. It is told at once to delete its copy, and a few seconds later the scrub finds the damage.
With `drain` as its argument the same happens on three machines, where only two copies need be bad: the drained machine deletes the third."""
# Bug: 120
# Cases: drain
import sys
sys.dont_write_bytecode = True
from support.lab import *

DRAIN = sys.argv[1:] == ["drain"]
FRAME, N, BAD = 4096, 30000, 22000; data = os.urandom(N * FRAME)
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {FRAME}") + "frame = 4\n")
    c.cluster(3 if DRAIN else 4); need(c("submit", c.graph, "--machines", len(c.machines), "--rate", "max").returncode == 0, "submit")
    need(until(lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 3), "not three copies")
    feed(c, data, 0); need(until(lambda: c.saved() >= N and c.healthy(), 60), "not saved")
    former = c.status()["inputs"][0]["machines"][-1]; others = [m for m in c.machines if m != former]
    held = lambda m: bytes_in(log_files(c.root / m))
    if not DRAIN:
        c.kill(former)
        need(until(lambda: all(held(m) >= N * FRAME for m in others) and (x := c.status()) and len(x["problems"]) == 1, 60), "not rebuilt")
    time.sleep(3); power_off(c, c.machines)
    for m in others:
        first, file = max((int(f.name.split("-")[2][:-4]), f) for f in log_files(c.root / m) if int(f.name.split("-")[2][:-4]) <= BAD)
        flip(file, (BAD - first) * (FRAME + 8) + 100)
    print(f"round {BAD} is damaged on {others}, and sound on {former}, which holds {held(former)} bytes of the feed")
    for m in c.machines: c.start(m)
    if DRAIN: need(until(c.healthy), "not clean"); r = c("drain", former, timeout=60); print("drain:", r.returncode, r.stdout.decode().strip(), said(r))
    until(lambda: held(former) == 0, 15); print(f"{former} now holds {held(former)} bytes")
    got = until(lambda: (r := c("read", "--feed", "dish", "--from", BAD, "--to", BAD + 1, timeout=20)).returncode == 0 and r.stdout, 20)
    print("round", BAD, "can be read" if got else "cannot be read;", "problems:", c.status()["problems"])
    sys.exit(int(got != data[BAD * FRAME:(BAD + 1) * FRAME]))
