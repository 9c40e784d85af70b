#!/usr/bin/env python3
"""docs/archive.md: commands need --run to mean an import, "even in a folder that has no other"; docs/python.md: "A mistake raises BadInput".
On a running LocalCluster that has only imports and replays, or whose runs have been deleted, `read --dir` and Python's read() and follow() never
return if --run is left out, or is mistyped. With --etcd, or once the cluster has stopped, they fail at once. Needs `make python`."""
# Bug: 242
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config"); folder = c.root / "local"
    need(c.run("--rounds", 500, "--synthetic", 1, wait=False).wait(60) == 0 and c("export", c.root / "archive").returncode == 0, "export")
    c.start("local", ["/usr/bin/python3", "-uc", f"import tidelock, time; c = tidelock.LocalCluster({str(folder)!r}); print('up'); time.sleep(200)"],
            env=os.environ | {"PYTHONPATH": str(Path(T).parent / "python")})
    need(until(lambda: "up" in (c.root / "local.log").read_text().split()), (c.root / "local.log").read_text())
    need(tl("import", c.root / "archive", "--dir", folder).returncode == 0, "import")
    need(len(tl("read", "--dir", folder, "--run", "g", "out").stdout) == 500 * F, "read")
    reads = {"read": c.start("a", [T, "read", "--dir", folder, "out"]), "read --run typo": c.start("b", [T, "read", "--dir", folder, "--run", "typo", "out"])}
    until(lambda: all(p.poll() is not None for p in reads.values()), 60)
    for what, p in reads.items(): print(f"{what}:", "still waiting after 60 s" if p.poll() is None else f"exit {p.poll()}")
    sys.exit(int(any(p.poll() is None for p in reads.values())))
