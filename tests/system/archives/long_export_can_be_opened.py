#!/usr/bin/env python3
"""docs/archive.md: "Any later Tidelock audits it". The export of a run with more than about 136,000 kept checkpoints, which is 38 hours, has a
manifest of over 64 MiB. It must be opened, and in a time that grows no faster than it does.

To make that many takes minutes and 4 GB, so this lists one checkpoint of a small export 900,000 times, and signs that."""
# Bug: 231
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config"); archive = c.root / "archive"
    need(c.run("--rounds", 1000, "--synthetic", 1, wait=False).wait(120) == 0 and c("export", archive).returncode == 0, "export")
    manifest = json.loads((archive / "manifest.json").read_text())
    manifest["checkpoints"] += manifest["checkpoints"][-1:] * 900_000
    (archive / "manifest.json").write_text(json.dumps(manifest, indent=1))
    need((size := (archive / "manifest.json").stat().st_size) > 64 << 20, "the manifest is small")
    need(sp.run("sha256sum manifest.json > manifest.json.sha256 && openssl pkeyutl -sign -rawin -inkey ../config/tidelock/signing.pem "
                "-in manifest.json -out manifest.json.sig", shell=True, cwd=archive).returncode == 0, "signing")
    results = [tl("audit", archive, "--to", 100, timeout=120), tl("import", archive, "--dir", c.root / "new", timeout=240)]
    for verb, r in zip(("audit", "import"), results): print(f"{verb}, with a manifest of {size} bytes: exit {r.returncode}: {(r.stdout + r.stderr).decode().strip()}")
    sys.exit(int(any(r.returncode != 0 for r in results)))
