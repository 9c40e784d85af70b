#!/usr/bin/env python3
"""SECURITY.md: nobody but a holder of the key can run code, and `--dir` of a cluster that `run` starts "works only for that user and root".

README.md's first command is `tidelock run examples/first.toml --dir /tmp/night`. Another local user has been there first: he left a cluster with a run
under way in that folder, and made it writable for all. The command takes his key and his records without a word, and starts his run's `source`
as the victim. (With just a key of his in the folder, he holds the victim's cluster key.) Must be run as root, to play the two users."""
# Bug: 215
import sys
sys.dont_write_bytecode = True
from support.lab import *

need(os.getuid() == 0, "not root"); STRANGER, VICTIM = ({"user": n, "group": n, "extra_groups": [], "umask": 0o22} for n in (60001, 60002))
with Lab() as c:
    c.root.chmod(0o1777); program = shutil.copy(T, c.root); night = c.root / "night"; marker = lambda user: c.root / f"ran-as-{user['user']}"  # c.root plays /tmp.
    (c.root / "his.toml").write_text(GRAPH.replace('"g"', '"his"').replace('stage = "input"', f'stage = "input"\nsource = "touch {c.root}/ran-as-$(id -u); sleep 60"'))
    c.start("his", [program, "run", c.root / "his.toml", "--dir", night], cwd=c.root, **STRANGER); need(until(marker(STRANGER).exists), "his run"); time.sleep(1)
    c.sig("his", signal.SIGTERM); c.procs["his"].wait(30); sp.run(["chmod", "-R", "a+rwX", night], **STRANGER)

    p = c.start("run", [program, "run", c.graph, "--dir", night], cwd=c.root, **VICTIM)
    until(lambda: marker(VICTIM).exists() or p.poll() is not None, 25); c.sig("run", signal.SIGTERM); p.wait(30)
    print((c.root / "run.log").read_text()[:400], "\nthe stranger's command ran as the victim:", marker(VICTIM).exists())
    sys.exit(int(marker(VICTIM).exists()))
