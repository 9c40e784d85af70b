#!/usr/bin/env python3
"""Promise (archive.md, and bug 529): an import that is interrupted is finished by the same command.

Steps: an import into a new folder gets Ctrl-C just as that folder's etcd has made its first log. The same command then says nothing for a minute, and
exits 1 with "no answer", every time. With the argument `late` the interruption comes a little later, and all is well."""
# Bug: 622
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    need(c.run("--rounds", 200, "--synthetic", 1, wait=False).wait(120) == 0 and c("export", c.root / "archive").returncode == 0, "export")
    new = c.root / "new"; command = ["import", c.root / "archive", "--dir", new]
    for attempt in range(8):  # The moment lasts a few milliseconds.
        first = c.start("import", [T, *command])
        while first.poll() is None and not (new / ("m0" if "late" in sys.argv else "etcd/member/wal")).exists(): pass
        c.sig("import", signal.SIGINT); first.wait(30); time.sleep(.5)
        again = tl(*command, timeout=90); print(f"try {attempt}: the same command exits {again.returncode}: {again.stderr.decode()[-150:]}")
        if again.returncode != 0: sys.exit(1)
        shutil.rmtree(new)
