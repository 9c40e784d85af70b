#!/usr/bin/env python3
"""docs/archive.md: an archive "holds all it takes to run an observation again ... Any later Tidelock audits it", and docs/runs.md says to
"export what must last, and delete". A run with more than about 136,000 kept checkpoints, which is 38 hours at the default of one a second,
is exported with exit 0 and a signed hash. But `audit`, `replay` and `import` all refuse that archive: "the archive is damaged: manifest.json
does not match manifest.json.sha256; restore it from another copy". No byte of it is damaged, and every other copy is refused too.

Steps: make that many checkpoints quickly with --checkpoint-every 1, export, audit. It needs 4 GB in /dev/shm, to spare the syncs.

Cause: a large or --quick export lists two files, some 490 bytes, for each checkpoint (src/archive/export_plan.cpp:114), and Archive::commit
(src/archive/archive.cpp:80) writes a manifest of any size. The reader hashes only its first 64 MiB (archive.cpp:10 and 28)."""
# Open: always
import sys
sys.dont_write_bytecode = True
from lab import *
import hashlib

N = 150_000
tempfile.tempdir = "/dev/shm"
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text('name = "g"\n[defaults]\nframe = 4\n[[node]]\nname = "sky"\nstage = "noise"\nparams = { seed = 1 }\n[[output]]\nname = "out"\nfrom = "sky"\n')
    rounds = kept = 0
    for _ in range(4):  # A busy disk drops some.
        rounds += N - kept
        need(c.run("--rounds", rounds, "--rate", 3500, "--checkpoint-every", 1, "--machines", 2, wait=False).wait(200) == 0, "run")
        if (kept := c.status()["kept_checkpoints"]) > 138_000: break
    need(kept > 138_000, f"the disks kept up with only {kept} checkpoints")
    r = c("export", c.root / "archive", "--quick", timeout=400); need(r.returncode != "timeout", "export did not end")
    print(f"{kept} checkpoints; export: exit {r.returncode}: {r.stderr.decode().splitlines()[-2:]}")
    if r.returncode != 0: sys.exit(0)  # To refuse is honest.
    manifest = (c.root / "archive/manifest.json").read_bytes()
    print(f"manifest.json has {len(manifest)} bytes, and the hash that export printed: {hashlib.sha256(manifest).hexdigest() == r.stdout.decode().strip()}")
    results = [tl("audit", c.root / "archive", "--to", 100, timeout=20), tl("import", c.root / "archive", "--dir", c.root / "new", timeout=5)]
    for verb, x in zip(("audit", "import"), results): print(f"{verb}: exit {x.returncode}: {(x.stdout + x.stderr).decode().strip()}")
    sys.exit(int(any(x.returncode == 2 for x in results)))
