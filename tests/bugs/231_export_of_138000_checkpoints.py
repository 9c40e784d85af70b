#!/usr/bin/env python3
"""As 231_long_export_signs_an_unreadable_archive.py, but the checkpoints are made for real, and exported. That takes 4 GB in /dev/shm, to spare the
syncs, and a host that keeps up; without those it is skipped."""
# Cores: 4
import sys
sys.dont_write_bytecode = True
from lab import *
import hashlib

N = 150_000
tempfile.tempdir = "/dev/shm"
def skip_unless(ok, why):
    if not ok: print("skipped:", why); sys.exit(77)

skip_unless(shutil.disk_usage("/dev/shm").free > 6 << 30, "no room"); deadline = time.time() + 200
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text('name = "g"\n[defaults]\nframe = 4\n[[node]]\nname = "sky"\nstage = "noise"\nparams = { seed = 1 }\n[[output]]\nname = "out"\nfrom = "sky"\n')
    rounds = kept = 0
    for _ in range(4):  # A busy disk drops some.
        rounds += N - kept
        run = c.run("--rounds", rounds, "--rate", 3500, "--checkpoint-every", 1, "--machines", 2, wait=False)
        skip_unless(until(lambda: run.poll() is not None, deadline - time.time()), "the host is too busy"); need(run.returncode == 0, "run")
        if (kept := c.status()["kept_checkpoints"]) > 138_000: break
    skip_unless(kept > 138_000, f"the disks kept up with only {kept} checkpoints")
    r = c("export", c.root / "archive", "--quick", timeout=400); need(r.returncode != "timeout", "export did not end")
    print(f"{kept} checkpoints; export: exit {r.returncode}: {r.stderr.decode().splitlines()[-2:]}")
    if r.returncode != 0: sys.exit(1)
    manifest = (c.root / "archive/manifest.json").read_bytes()
    print(f"manifest.json has {len(manifest)} bytes, and the hash that export printed: {hashlib.sha256(manifest).hexdigest() == r.stdout.decode().strip()}")
    results = [tl("audit", c.root / "archive", "--to", 100, timeout=20), tl("import", c.root / "archive", "--dir", c.root / "new", timeout=5)]
    for verb, x in zip(("audit", "import"), results): print(f"{verb}: exit {x.returncode}: {(x.stdout + x.stderr).decode().strip()}")
    sys.exit(int(any(x.returncode not in (0, "timeout") for x in results)))
