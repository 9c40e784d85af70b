#!/usr/bin/env python3
"""docs/promises.md: a disk may flip bits; "When a copy is lost or damaged another is made"; a failure costs time, and commands end.

One disk of three has a flipped bit in every eighth record of an output of 80 MB. Its agent then spends seconds on each record that it mends, is taken for dead again and again,
and rewinds the run each time. At that pace the copy needs hours. With `all` each of the three disks has half as many, in other records: the coordinator is caught too,
and `read` and `status` hang. With `together` as many records are damaged side by side, and all is mended at once.

RoundSet::remove copies every run, so RoundSet::missing is quadratic (core/round_set.cpp). Repairer::step calls it for each gap, and the coordinator in each step."""
# Bug: 710
# Cases: all
# Cores: 32
import mmap, sys
sys.dont_write_bytecode = True
from support.lab import *

N, case = 300000, (sys.argv[1:] or [""])[0]
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rate", "max", "--pacing", "greedy").returncode == 0, "submit"); need(until(c.healthy, 60), "not healthy")
    feed(c, random.randbytes(N * F), 0); need(until(lambda: c.saved() >= N, 120), "not saved"); time.sleep(2); need(x := until(c.healthy, 60), "not healthy")
    before, damage = c("read", "out").stdout, {}
    for i, m in enumerate(x["outputs"][0]["machines"][:3 if case == "all" else 1]):
        for path in log_files(c.root / m, 1):
            first, count = int(path.stem.split("-")[2]), path.stat().st_size // (F + 8)
            records = range(count // 8) if case == "together" else range((4 * i - first) % 16, count, 16) if case == "all" else range(0, count, 8)
            if not records: continue
            with open(path, "r+b") as f, mmap.mmap(f.fileno(), 0) as content:
                for record in records: content[record * (F + 8)] ^= 1
                content.flush(); damage[path] = {record * (F + 8): content[record * (F + 8)] for record in records}
    def left():
        contents = {path: path.read_bytes() for path in damage if path.exists()}
        return sum(contents[path][at] == byte for path in contents for at, byte in damage[path].items())
    total = sum(map(len, damage.values())); r = c("read", "out", timeout=60)
    mends = until(lambda: time.sleep(1) or left() < total * .9, 45); y = c.status() or {}
    print(f"read: rc={r.returncode}, {len(r.stdout) // F} rounds; {left()} of {total} records are still damaged; rewinds: {x['rewinds']}, then {y.get('rewinds')};",
          "problems:", [problem[:100] for problem in y.get("problems", ["no status"])])
    sys.exit(int(not mends or r.stdout != before))
