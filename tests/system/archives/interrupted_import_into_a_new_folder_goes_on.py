#!/usr/bin/env python3
"""Promise (archive.md, `import --help`; P13): if an import is interrupted, the same command goes on; every command ends.

Steps: `import ARCHIVE --dir NEW --machines 3` is interrupted while the new folder's etcd starts. The same command then waits for
ever, and says nothing. (Without --machines it succeeds, but makes a cluster of two machines instead of three.) With the argument
`later`, it is interrupted once the machines have their folders, and goes on."""
# Bug: 529
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    need(c.run("--synthetic", 1, "--rounds", 500, wait=False).wait(60) == 0, "run")
    need(c("export", c.root / "archive").returncode == 0, "export")
    new = c.root / "new"; command = ["import", c.root / "archive", "--dir", new, "--machines", 3]
    slow = c.root / "slow/etcd"; slow.parent.mkdir(); slow.write_text("#!/bin/sh\nexec sleep 60\n"); slow.chmod(0o755)
    held = [] if "later" in sys.argv else ["env", f"PATH={slow.parent}:{os.environ['PATH']}"]  # So that the signal cannot be late.
    first = c.start("import", [*held, T, *command])
    marks = ["m0", "m1", "m2"] if "later" in sys.argv else ["etcd.url"]
    while first.poll() is None and not all((new / mark).exists() for mark in marks): time.sleep(.001)
    first.send_signal(signal.SIGINT); first.wait(); time.sleep(2)
    need("later" in sys.argv or not (new / "m2").exists(), "it was interrupted too late")
    again = tl(*command, timeout=45); print("the same command:", again.returncode, again.stderr.decode())
    sys.exit(0 if again.returncode == 0 else 1)
