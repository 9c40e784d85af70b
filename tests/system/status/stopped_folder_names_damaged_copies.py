#!/usr/bin/env python3
"""Promise T4: a status with no problems means that everything has its full redundancy. The fix of 235 counts a stopped folder's copies by the sizes of
their files alone. With every copy of a feed overwritten, `status --dir` has no problem and no `no_copy`, while `read` says that all is lost.
With two of three overwritten it is just as clean, to whoever is about to wipe the third. With `middle`, the files are large, and have one bit flipped halfway."""
# Bug: 542
# Cases: middle
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    need(c.run("--rounds", 40000 if "middle" in sys.argv else 2000, "--synthetic", 1, "--rate", "max", "--machines", 3, wait=False).wait(120) == 0, "run")
    need(c.status()["problems"] == [], "not clean at first"); bad = False
    for machines in ("m[01]", "m2"):
        for file in c.dir.glob(machines + "/runs/*/logs/0-*"):
            if "middle" in sys.argv: flip(file, file.stat().st_size // 2)
            else: file.write_bytes(bytes(file.stat().st_size))
        problems, read = c.status()["problems"], c("read", "--feed", "dish")
        print(f"{machines} damaged: problems {problems}; read exits {read.returncode}: {read.stderr.decode().strip()}"); bad |= not problems
    sys.exit(int(bad))
