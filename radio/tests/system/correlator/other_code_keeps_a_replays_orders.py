#!/usr/bin/env python3
"""A1: an audit of a sound run says `identical`. C7: a span that is replayed through another graph obeys all the orders before it.

A correlator is told to flag an antenna, and a later span is replayed through a finer graph, which is handed that order. That replay is audited and replayed with
--other-code, which is the same code. Its parameters were read from the text again, and the order was forgotten."""
# Bug: 796
import sys
sys.dont_write_bytecode = True
from support.lab import *

DESIGN = ["correlator", "--inputs", 2, "--channels", 8, "--bandwidth", 256e3, "--radius", 20, "--simulate", "--control", "--integration"]
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config"); os.environ["PATH"] = os.path.dirname(T) + ":" + os.environ["PATH"]
    if tl("correlator", "--help").returncode != 0: sys.exit(77)
    def ok(done): need(done.returncode == 0, (done.args, done.stderr)); return done.stdout
    def saved(run): return (s := status(c, run)) and s["outputs"] and s["outputs"][0]["saved"] or 0
    finer = c.root / "finer.toml"; c.graph.write_bytes(ok(tl(*DESIGN, 128))); finer.write_bytes(ok(tl(*DESIGN, 64)))
    c.cluster(3)
    ok(c("submit", c.graph, "--name", "dusk", "--checkpoint-every", 500))
    ok(c("operate", "--run", "dusk", input=b"correct ant1 gain=0\n"))
    ordered = until(lambda: status(c, "dusk"))["inputs"][0]["acked"]
    need(until(lambda: saved("dusk") >= ordered + 3000, 90), "not saved"); ok(c("stop", "--run", "dusk"))
    span = ["--from", ordered + 2500, "--to", ordered + 3000]
    ok(c("replay", "--run", "dusk", "--name", "finer", "--graph", finer, *span, timeout=120))
    right, wrong = ok(c("read", "--run", "finer", "visibilities", *span)), 0
    for name, options in ("other", ["--other-code"]), ("same", ["--graph", finer]):
        ok(c("replay", "--run", "finer", "--name", name, *options, *span, timeout=120))
        is_right = ok(c("read", "--run", name, "visibilities", *span)) == right; print(*options, "gives the same bytes:", is_right); wrong += not is_right
    audit = c("audit", "--run", "finer", "--other-code", timeout=120); print("audit:", audit.stdout, audit.stderr)
    sys.exit(int(wrong > 0 or audit.returncode != 0))
