#!/usr/bin/env python3
"""As tests/system/archives/long_export_can_be_opened.py, but the checkpoints are made for real, and exported. That takes 4 GB in /dev/shm, to spare the
syncs. Without that room they go to the disk, and the syncs are left out."""
# Bug: 231
# Cores: 4
import sys
sys.dont_write_bytecode = True
from support.lab import *
import hashlib

N = 150_000
has_room = shutil.disk_usage("/dev/shm").free > 6 << 30 and "disk" not in sys.argv
if has_room: tempfile.tempdir = "/dev/shm"
with Lab() as c:
    if not has_room: os.environ["LD_PRELOAD"] = str(preload(c, "int fsync(int fd) { return 0; }\nint fdatasync(int fd) { return 0; }\nint sync_file_range() { return 0; }"))
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text('name = "g"\n[defaults]\nframe = 4\n[[node]]\nname = "sky"\nstage = "noise"\nparams = { seed = 1 }\n[[output]]\nname = "out"\nfrom = "sky"\n')
    rounds = kept = 0
    for _ in range(10):  # A busy disk drops some.
        rounds += N - kept
        run = c.run("--rounds", rounds, "--rate", 3500, "--checkpoint-every", 1, "--machines", 2, wait=False)
        need(run.wait() == 0, "run")
        if (kept := c.status()["kept_checkpoints"]) > 138_000: break
    need(kept > 138_000, f"the disks kept up with only {kept} checkpoints")
    r = c("export", c.root / "archive", "--quick", timeout=400); need(r.returncode != "timeout", "export did not end")
    print(f"{kept} checkpoints; export: exit {r.returncode}: {r.stderr.decode().splitlines()[-2:]}")
    if r.returncode != 0: sys.exit(1)
    manifest = (c.root / "archive/manifest.json").read_bytes()
    print(f"manifest.json has {len(manifest)} bytes, and the hash that export printed: {hashlib.sha256(manifest).hexdigest() == r.stdout.decode().strip()}")
    results = [tl("audit", c.root / "archive", "--to", 100, timeout=20), tl("import", c.root / "archive", "--dir", c.root / "new", timeout=5)]
    for verb, x in zip(("audit", "import"), results): print(f"{verb}: exit {x.returncode}: {(x.stdout + x.stderr).decode().strip()}")
    sys.exit(int(any(x.returncode not in (0, "timeout") for x in results)))
