#!/usr/bin/env python3
"""Promise (A8): an export that exits 0 can be audited, and is `identical`.

Steps: two nights are exported with --scatter to the same path, and gathered as archive.md says; the first archive is moved away
in between. Nothing cleans the machines' own folders, so the second gathering also brings the last pieces of the first, longer,
night. The export signs, prints its hash and exits 0. `audit`, `replay` and `import` refuse the archive with exit 2: a file "has been added".
With the argument `clean`, the machines' folders are emptied in between."""
# Bug: 531
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(GRAPH.replace(f"frame = {F}", "frame = 4096"))
    c.cluster(0); (c.root / "exports").mkdir(); archive = c.root / "exports/night"
    own = {m: c.root / f"{m}-exports" for m in ("m0", "m1", "m2")}
    for m, folder in own.items():  # Each has a disk of its own at that path.
        folder.mkdir()
        c.agent(m, pre=["unshare", "--mount", "sh", "-c", f'mount --bind {folder} {c.root}/exports && exec "$@"', "sh"])
    for name, rounds in ("first", 3000), ("second", 1500):
        need(c("submit", c.graph, "--name", name, "--machines", 3, "--synthetic", rounds, "--rounds", rounds).returncode == 0, "submit")
        need(until(lambda: c.status()["state"] == "done"), "not done")
        export = ["export", archive, "--run", name, "--piece-mib", 1]
        need(c(*export, "--scatter").returncode == 0, "scatter")
        for folder in own.values():
            if (folder / "night").exists():
                shutil.copytree(folder / "night", archive, dirs_exist_ok=True, ignore=shutil.ignore_patterns("unfinished"))
            if "clean" in sys.argv: shutil.rmtree(folder / "night", ignore_errors=True)
        signed = c(*export); archive.rename(c.root / name)
        audit = tl("audit", c.root / name)
        print(f"{name}: export exits {signed.returncode}, audit {audit.returncode}", audit.stdout.decode().strip() or audit.stderr.decode())
    sys.exit(1 if signed.returncode == 0 and audit.returncode != 0 else 0)
