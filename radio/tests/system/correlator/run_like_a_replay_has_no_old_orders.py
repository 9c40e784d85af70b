#!/usr/bin/python3
"""Promise (B1, A8, docs/runs.md): `submit --like` starts another run with a run's graph, at round 0, and "has none of the old run's state, so give
a correlator its orders again". An export that exits 0 can be audited, and is identical.

Steps: a correlator is told to flag an antenna. A span is replayed through a finer graph. A new run is then submitted --like that replay, and
is given no order. Its output is not what that graph gives: the old night's antenna is flagged in it. Its export exits 0, and the audit of
that archive says "different". With the argument `file` the finer graph is submitted from its file, and all is well.

Cause: a replay's graph has the earlier orders as parameters, which are not in its text (cli/archive/rerun_on_cluster.cpp, graph_from).
cli/observe/submit.cpp, copy_of_run, copies them, while an archive has only the text."""
# Bug: 825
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
    ordered = status(c, "dusk")["inputs"][0]["acked"]
    need(until(lambda: saved("dusk") >= ordered + 2000, 90), "not saved"); ok(c("stop", "--run", "dusk"))
    ok(c("replay", "--run", "dusk", "--name", "finer", "--graph", finer, "--from", ordered + 1500, "--to", ordered + 2000, timeout=120))

    end = ordered + 1000
    for name, how in ("plain", [finer]), ("next", [finer] if "file" in sys.argv else ["--like", "finer", "--rate", 2000]):
        ok(c("submit", *how, "--name", name, "--rounds", end)); need(until(lambda: status(c, name)["state"] == "done", 90), "not done")
    plain, got = (ok(c("read", "--run", name, "visibilities")) for name in ("plain", "next"))
    print("it has the bytes of that graph:", plain == got)
    exported = c("export", c.root / "archive", "--run", "next", timeout=120); print("export: exit", exported.returncode)
    audit = tl("audit", c.root / "archive", timeout=120); print("audit: exit", audit.returncode, audit.stdout.decode().strip())
    sys.exit(int(plain != got or audit.returncode != 0))
