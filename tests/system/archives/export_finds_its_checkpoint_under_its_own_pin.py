#!/usr/bin/python3
"""Promise (docs/archive.md): with --from, the archive "starts at the last checkpoint from which every output has that first round".

The audits' checkpoints are further apart than --retain reaches: by order, or with the argument `large` by default, since a node has 40 MB of state.
An export of all of the run starts at round A. `export --from A+200` exited 1, since its own pin ruled that checkpoint out.

`late`: a span is pinned when the output between its checkpoint and it has been trimmed already."""
# Bug: 823, 5201
# Cases: late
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
    if "late" in sys.argv:
        fed = 0
        def first_after_more():
            global fed
            ok(c("feed", "dish", "--from", fed, input=os.urandom(200 * F)), "feed")
            fed += 200
            ok(c("read", "out", "--follow", "--from", fed - 1, "--to", fed), "read")
            return until(c.status, 60)["outputs"][0]["first"]
        ok(c("submit", c.graph, "--rate", 2000, "--retain", 3000, "--checkpoint-every", 2000), "submit")
        # The span begins just within the retention, and its checkpoint is the one at the multiple of 2000 before.
        need(until(lambda: first_after_more() > max(2000, (fed - 2800) // 2000 * 2000) + 100, 120), "not trimmed")
        span = "--from", fed - 2800, "--to", fed - 2600
        ok(c("pin", *span), "pin")
        need(until(lambda: first_after_more() > span[-1] + 2000, 120), "trimming does not pass the pin")
        done = c("export", c.root / "span", *span, timeout=120)
        assert done.returncode == 0, done.stderr
        assert tl("audit", c.root / "span").stdout == b"identical\n"
        assert tl("read", "--archive", c.root / "span", "out", *span).stdout == ok(c("read", "out", *span), "read")
        sys.exit(0)
    # A slow host takes few checkpoints, so the run goes on until one is well before its end.
    for end in range(13000, 90000, 6000):
        run_to(end)
        whole = c("export", c.root / f"whole-{end}", "--quick", timeout=120)
        if whole.returncode == 0 and 0 < (first := int(re.search(rb"rounds (\d+) up to", whole.stderr)[1])) < end - 700: break
    else: need(False, whole.stderr)
    span = c("export", c.root / "span", "--quick", "--from", first + 200, timeout=120)
    print(f"all of it starts at {first}; --from {first + 200}: exit {span.returncode}; {span.stderr.decode().splitlines()[0]}")
    sys.exit(int(span.returncode != 0))
