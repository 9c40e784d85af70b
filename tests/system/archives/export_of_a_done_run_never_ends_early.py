#!/usr/bin/env python3
"""docs/archive.md: "If `export` cannot learn where a log ends, it exits with 1 rather than end too early" (A6).

Five machines. A run is done at `--rounds 2000`. While three machines are down it is resumed, and done at 4,000. The power fails and etcd is lost, and the two that worked are slow
to boot. No disk is lost or old. After `recover`, `read` rightly exits 1, since it cannot learn the end. But `export` exits 0, and signs half of the run as the whole.
With `fed` the graph has a feed, and one of the three is drained. With `stopped` the first part ended by `stop`, and `export` exits 1.

ServedObservation::ask_end (linux/cluster/served_observation.cpp) took options.rounds for an output's end whenever the plan says `done`, also while that output is in doubt."""
# Bug: 937
# Cases: fed, stopped
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, case = 2000, sys.argv[1:]; data = os.urandom(2 * N * F)
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    if not case: c.graph.write_text(GRAPH.replace('stage = "input"', 'stage = "noise"\nparams = { seed = 2 }'))
    c.cluster(5); need(c("submit", c.graph, "--machines", 5, *["--rounds", N] * (case != ["stopped"])).returncode == 0, "submit")
    if case: feed(c, data[:N * F], 0)
    need(until(lambda: c.saved() >= N, 60), "not saved")
    if case == ["stopped"]: need(c("stop").returncode == 0, "stop")
    need(until(lambda: (x := c.status()) and x["state"] == "done" and not x["problems"], 60), "not clean"); time.sleep(4)
    if case: need(c("drain", "m4").returncode == 0, "drain")  # Two of five in service would take no input.
    late, behind = c.machines[:2], c.machines[2:]
    power_off(c, behind); need(until(lambda: c("submit", c.graph, "--rounds", 2 * N).returncode == 0, 60), "resume")
    if case: feed(c, data[N * F:], N)
    need(until(lambda: c.saved() >= 2 * N, 60), "not saved"); power_off(c); shutil.rmtree(c.root / "etcd")
    for name in ["etcd", *behind]: c.start(name)
    r = c("recover", "--machines", 3, timeout=90); need(r.returncode == 0, r.stderr); time.sleep(3)
    r = c("read", "out", timeout=30); print(f"read: rc={r.returncode}, {len(r.stdout) // F} of {2 * N} rounds")
    r = c("export", c.root / "archive", timeout=60); print(f"export: rc={r.returncode};", r.stderr.decode())
    sys.exit(int(r.returncode == 0 and json.loads((c.root / "archive/manifest.json").read_text())["rounds"] < 2 * N))
