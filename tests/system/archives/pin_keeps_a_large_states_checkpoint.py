#!/usr/bin/python3
"""Promise (S11, docs/audits.md): a pin keeps "the checkpoint before it and the input since", and `export` works within it as it always did.

The audits' checkpoints are further apart than --retain reaches: by order, or with the argument `large` by default, since a node has 40 MB of state.
The run still has its own checkpoints, and the last 500 rounds can be exported. They are pinned. Once the run had gone on, they could not."""
# Bug: 822
import re
from support.lab import *

OPTIONS = ["--rate", 2000, "--retain", 6000, "--synthetic", 1, *["--checkpoint-every", 200000] * ("large" not in sys.argv)]
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    if "large" in sys.argv: c.graph.write_text(GRAPH.replace("seed = 1", "seed = 1, pages = 10000"))
    def run_to(end):
        need(c("submit", c.graph, *OPTIONS, "--rounds", end).returncode == 0, "submit")
        need(until(lambda: (s := c.status()) and s["state"] == "done" and not s["problems"], 120), "not done")
    c.cluster(3)
    # A slow host takes few checkpoints, so the run goes on until one is well before its end.
    for end in range(13000, 90000, 6000):
        run_to(end)
        whole = c("export", c.root / f"whole-{end}", "--quick", timeout=120)
        if whole.returncode == 0 and 0 < (first := int(re.search(rb"rounds (\d+) up to", whole.stderr)[1])) < end - 700: break
    else: need(False, whole.stderr)
    span = ["--from", end - 500, "--to", end]
    pinned = c("pin", *span); need(pinned.returncode == 0, pinned.stderr); print(pinned.stderr.decode().strip())
    for later in range(end + 7000, end + 90000, 6000):
        run_to(later)
        if until(c.status)["inputs"][0]["first"] > end: break
    else: need(False, "not trimmed")
    for m in c.machines: c.kill(m)
    for m in c.machines: c.start(m)
    need(until(lambda: (s := c.status()) and not s["problems"], 120), "not back")
    done = c("export", c.root / "after", *span, timeout=120); print("export: exit", done.returncode, done.stderr.decode())
    sys.exit(int(done.returncode != 0))
