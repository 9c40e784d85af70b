#!/usr/bin/env python3
"""A slow disk costs only time. docs/archive.md: an import is a run like any other, which can be audited and replayed.

A span that starts at a checkpoint is imported into a new folder, whose disks take 8 s to make a checkpoint's file. `import` exits 0 and ends its cluster before that.
The run lacks its first checkpoint, so its first rounds can never be audited, replayed, exported or computed again. With `quick` the disks are as usual.

The import was confirmed whatever had become of that checkpoint, and await_seals (cli/common/watch_run.hpp) waits only 5 s."""
# Bug: 973
import sys
sys.dont_write_bytecode = True
from support.lab import *

SHIM = r'''#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
int openat(int folder, const char* path, int flags, ...) {
  va_list rest; va_start(rest, flags); const int mode = va_arg(rest, int); va_end(rest);
  if ((flags & O_CREAT) && strstr(path, ".cut")) sleep(8);
  return syscall(SYS_openat, folder, path, flags, mode);
}'''
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config"); archive = c.root / "archive"
    need(c.run("--rounds", 3000, "--synthetic", 1, "--checkpoint-every", 500, wait=False).wait(120) == 0, "run")
    r = c("export", archive, "--from", 2000); need(r.returncode == 0, said(r))
    need(first := json.loads((archive / "manifest.json").read_text())["checkpoints"][0]["cuts"][0], "the archive starts at round 0")
    c.at = ["--dir", c.root / "elsewhere"]
    if "quick" not in sys.argv: os.environ["LD_PRELOAD"] = str(preload(c, SHIM))
    r = c("import", archive, timeout=180); os.environ.pop("LD_PRELOAD", None); print("import:", r.returncode, said(r))
    copies = sum(any(m.glob(f"runs/*/*/{first}-*.cut")) for m in c.at[1].glob("m?")); print(f"{copies} disks have some of the checkpoint at round {first}")
    audit = c("audit", "--run", "g", "--from", first + 100, timeout=120); print("audit:", audit.returncode, audit.stdout, said(audit))
    sys.exit(int(r.returncode != 0 or copies < 2 or audit.returncode != 0))
