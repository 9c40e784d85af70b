#!/usr/bin/python3
"""A loss, which the fix of 822 missed. S2, and docs/audits.md on a pin: "Output within it that loses every copy is computed again from that checkpoint".

The audits' checkpoints are further apart than --retain reaches, so a pin keeps one of the run's own, and the input since. Trimming passes the span, which can still be
exported. Then the output's files are lost. The retained rounds are computed again, but never the pinned ones: `read` and `export` exit 1, though their checkpoint
and input are on the disks. With CONTROL=1 the pin has a record, and they are.

Cause: CutKeeper::add_pinned_starts (coordinator/checkpoints/cut_keeper.cpp) passes over a pin that has no `cut`, so the checkpoint that choose_retained keeps for it is never a start."""
# Bug: 885
import re
from support.lab import *

OPTIONS = ["--rate", 2000, "--retain", 6000, "--synthetic", 1, "--checkpoint-every", 500 if "CONTROL" in os.environ else 200000]
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    def run_to(end):
        need(c("submit", c.graph, *OPTIONS, "--rounds", end).returncode == 0, "submit")
        need(until(lambda: (s := c.status()) and s["state"] == "done" and not s["problems"], 120), "not done")
    c.cluster(3)
    # A slow host takes few checkpoints, so the run goes on until one is well before its end.
    for end in range(13000, 90000, 6000):
        run_to(end)
        whole = c("export", c.root / f"whole-{end}", "--quick", timeout=120)
        if whole.returncode == 0 and 0 < int(re.search(rb"rounds (\d+) up to", whole.stderr)[1]) < end - 700: break
    else: need(False, whole.stderr)
    span = ["--from", end - 500, "--to", end]
    pinned = c("pin", *span); need(pinned.returncode == 0, pinned.stderr); print(said(pinned))
    right = c("read", "out", *span).stdout; need(len(right) == 500 * F, "read")
    for later in range(end + 12000, end + 90000, 6000):
        run_to(later)
        if until(c.status)["inputs"][0]["first"] > end: break
    else: need(False, "not trimmed")
    need(c("export", c.root / "before", *span, timeout=120).returncode == 0, "the pin has no checkpoint")
    power_off(c, c.machines)
    for m in c.machines:
        for file in log_files(c.root / m, 1): file.unlink()
        c.start(m)
    need(until(lambda: len(c("read", "out", "--from", later - 100, "--to", later).stdout) == 100 * F, 120), "the last rounds were not computed again")
    is_back = until(lambda: c("read", "out", *span).stdout == right, 45)
    print("the pinned rounds are back:", bool(is_back), (c.status() or {}).get("problems")); sys.exit(int(not is_back))
