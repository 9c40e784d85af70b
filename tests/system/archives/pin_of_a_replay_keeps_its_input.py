#!/usr/bin/env python3
"""docs/audits.md: a pin "keeps the span of every feed and output, the checkpoint before it and the input since", and `audit` and `replay` "work
within it as they always did". `pin --run REPLAY` exits 0, says that the rounds stay with their checkpoint, and status lists it. But the input
belongs to the run that was replayed, whose --retain then deletes it for good. The audit says that the replay "has been trimmed"."""
# Bug: 237
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 3000; sky = os.urandom(5 * N * F); span = ["--from", 1200, "--to", 2000]
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--retain", N, "--checkpoint-every", 500, "--rate", "max").returncode == 0, "submit")
    c("feed", "dish", input=sky[:N * F]); need(until(lambda: c.saved() >= N), "not saved")
    need(c("replay", "--name", "burst", *span).returncode == 0, "replay")
    r = c("pin", "--run", "burst", *span); print(f"pin --run burst: exit {r.returncode}: {r.stderr.decode().strip()}")
    if r.returncode == 2:  # To refuse is honest, if the remedy that it names works.
        need(b"pin run g" in r.stderr and c("pin", "--run", "g", *span).returncode == 0, "the source was not named, or not pinned")
    for i in range(1, 5): c("feed", "dish", "--from", i * N, input=sky[i * N * F:(i + 1) * N * F]); time.sleep(1)
    need(until(lambda: c.status()["inputs"][0]["first"] > 2500), "not trimmed")
    audit = c("audit", "--run", "burst", *span); feed = c("read", "--run", "g", "--feed", "dish", *span)
    print(f"audit --run burst: exit {audit.returncode}: {(audit.stdout or audit.stderr).decode().splitlines()[0]}")
    print(f"its input: exit {feed.returncode}, {len(feed.stdout) // F} of 800 rounds: {feed.stderr.decode().strip()}")
    sys.exit(int(audit.returncode != 0))
