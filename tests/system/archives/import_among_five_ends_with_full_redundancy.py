#!/usr/bin/env python3
"""Among five machines any two may be lost, and an import's checkpoint stands in for all the input before it.

973 among five machines. For 20 s only two disks have room for a checkpoint's file. `import` exits 0 and ends its cluster with that checkpoint on the two alone."""
# Bug: 857
import sys
sys.dont_write_bytecode = True
from support.lab import *

SHIM = r'''#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int openat(int folder, const char* path, int flags, ...) {
  va_list rest; va_start(rest, flags); const int mode = va_arg(rest, int); va_end(rest);
  if ((flags & O_CREAT) && strstr(path, ".cut") && access(getenv("FULL_WHILE"), F_OK) == 0) {
    char link[64], name[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", folder);
    if (readlink(link, name, sizeof name - 1) > 0 && !strstr(name, "elsewhere/m0") && !strstr(name, "elsewhere/m1")) return errno = ENOSPC, -1;
  }
  return syscall(SYS_openat, folder, path, flags, mode);
}'''
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config"); archive = c.root / "archive"
    c.graph.write_text(GRAPH.replace("stage =", 'machine = "m0"\nstage ='))
    need(c.run("--rounds", 3000, "--synthetic", 1, "--checkpoint-every", 500, wait=False).wait(120) == 0, "run")
    r = c("export", archive, "--from", 2000); need(r.returncode == 0, said(r))
    need(first := json.loads((archive / "manifest.json").read_text())["checkpoints"][0]["cuts"][0], "the archive starts at round 0")
    c.at = ["--dir", c.root / "elsewhere"]; full = c.root / "full"; full.touch()
    r = c.start("import", [T, "import", *c.at, archive, "--machines", 5], env=os.environ | {"LD_PRELOAD": str(preload(c, SHIM)), "FULL_WHILE": str(full)})
    until(lambda: r.poll() is not None, 20); full.unlink(); until(lambda: r.poll() is not None, 240); print("import:", r.returncode, (c.root / "import.log").read_text()[-300:])
    copies = sum(any(m.glob(f"runs/*/*/{first}-*.cut")) for m in c.at[1].glob("m?")); print(f"{copies} disks have some of the checkpoint at round {first}")
    sys.exit(int(r.returncode != 0 or copies < 3))
