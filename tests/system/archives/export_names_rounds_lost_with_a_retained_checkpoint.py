#!/usr/bin/python3
"""A wrong answer, which the fix of 818 missed. A6, and docs/archive.md: an export of all of a run "names what the archive lacks: ... rounds whose checkpoint no disk has".

The audits' checkpoints are further apart than --retain reaches, so an export starts from one of the run's own. The earliest of those is lost. The export then starts
thousands of rounds later, exits 0, and names nothing, though those rounds can be read. With CONTROL=1 there are records, which are lost as well, and it names them.

Cause: Export::what_is_left_out (cli/archive/export.cpp) compares the start with first_cuts_due, which is the next multiple of the stride, and so beyond the run's end."""
# Bug: 886
import re
from support.lab import *

OPTIONS = ["--rate", 2000, "--retain", 14000, "--synthetic", 1, "--checkpoint-every", 500 if "CONTROL" in os.environ else 200000]
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    def settle(): need(until(lambda: (s := c.status()) and s["state"] == "done" and not s["problems"], 120), "not done")
    def export(name):
        done = c("export", c.root / name, "--quick", timeout=120); found = re.search(rb"rounds (\d+) up to \d+ are in", done.stderr)
        return int(found[1]) if found else 0, done.stderr.decode()
    def start_of(file): return int(file.name.split("-")[0]) * (500 if file.suffix == ".rec" else 1)
    def files(pattern): return list(c.root.glob("m*/runs/*/" + pattern))
    c.cluster(3)
    for end in range(22000, 90000, 6000):
        need(c("submit", c.graph, *OPTIONS, "--rounds", end).returncode == 0, "submit"); settle()
        first = export(f"whole-{end}")[0]
        later = sorted({cut for cut in map(start_of, files("checkpoints/*.cut")) if first + 1000 < cut < end - 100})
        if first > 0 and later: break
    else: need(False, "too few checkpoints")
    power_off(c, c.machines)
    for file in files("checkpoints/*.cut") + files("stretches/*.rec"):
        if start_of(file) < later[0]: file.unlink()
    for m in c.machines: c.start(m)
    settle(); now, text = export("after"); need(now > first, text)
    need(len(c("read", "out", "--from", first, "--to", now).stdout) == (now - first) * F, "read")
    print(f"it began at {first}, and now says: {text}"); sys.exit(int("not in it: rounds" not in text))
