#!/usr/bin/python3
"""Promise (docs/audits.md, D7): if a replay's graph "differs only in its plugins' code, it starts from the run's checkpoint", and
"parameters that the graph leaves out get the new code's fallbacks". An upgrade changes no run.

Steps: an earlier release began a correlator's run (tests/support/kept/folder-3.tar.xz; with TIDELOCK_BEFORE, that program makes it afresh).
After the upgrade, `replay --graph` with the very file that was run, and `--from`, exits 0. Its stages have started new, and its
rounds are not the run's. With the argument `fresh` this release begins the run, and every round is right.

Cause: the label stage has gained a parameter, whose fallback is filled into the given graph. cli/archive/rerun_on_cluster.cpp,
differs_only_in_plugins, allows for that in plugins (620) but not in built-in stages, as a resumption does (790)."""
# Bug: 819
from support.lab import *
from support.lab import processes

RUN = ["--name", "sky", "--synthetic", 1, "--rate", "max", "--rounds", 6000, "--checkpoint-every", 1000]
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    if tl("correlator", "--help").returncode != 0: sys.exit(77)
    c.dir = c.root / "night"; c.at = ["--dir", str(c.dir)]
    need(sp.run(["tar", "-xf", "tests/support/kept/folder-3.tar.xz", "--no-same-owner", "-C", c.root]).returncode == 0, "tar")
    shutil.copy(c.dir / "sky.toml", c.graph)
    if "fresh" in sys.argv or "TIDELOCK_BEFORE" in os.environ: shutil.rmtree(c.dir)
    processes.T = os.environ.get("TIDELOCK_BEFORE", T)
    done = tl("run", c.graph, *c.at, *RUN, timeout=200); need(done.returncode == 0, done.stderr)
    processes.T = T
    right = c("read", "--run", "sky", "visibilities", "--from", 5000, "--to", 6000).stdout; need(right, "read")
    replay = c("replay", "--run", "sky", "--name", "r", "--graph", c.graph, "--from", 5000, "--to", 6000, timeout=200)
    print("replay: exit", replay.returncode, replay.stderr.decode().splitlines()[-1]); need(replay.returncode == 0, "replay")
    got = c("read", "--run", "r", "visibilities", "--from", 5000, "--to", 6000).stdout
    size = len(right) // 1000
    wrong = sum(got[i * size:(i + 1) * size] != right[i * size:(i + 1) * size] for i in range(1000))
    print(wrong, "of its 1000 rounds are not the run's")
    sys.exit(int(wrong > 0))
