#!/usr/bin/python3
"""docs/correlator.md: if `ms` is killed, the set keeps what it had; remove any `.NAME.writing` beside it.

On a disk that cannot swap two names, `ms` is killed in the middle of a swap. The operator removes the set and
`.NAME.writing`, and gives the command again.

Right: it writes the set. Seen: it fails, since `NAME.moved` is in its way. With --control the kill comes a step later.
"""
# Bug: 2014
import os
import shutil
import signal
import sys
from pathlib import Path

from support.lab import Lab, T, design, need, ok, preload, said, tl

DISK = """#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
int renameat2() { errno = EINVAL; return -1; }
int rename(const char* from, const char* to) {
  const int dies = getenv("DIES") && strstr(from, ".moved");
  if (dies && !LATER) raise(SIGKILL);
  const int result = syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to);
  if (dies) raise(SIGKILL);
  return result;
}"""

if not Path(T + "-ms").exists():
    sys.exit(77)
with Lab() as c:
    design(c.graph, "--inputs", 8, "--channels", 64, "--integration", 64, "--simulate")
    output = ok(tl("reference", c.graph, "--rounds", 2000, "--output", "visibilities"), "reference")
    os.environ["LD_PRELOAD"] = str(preload(c, DISK.replace("LATER", str(int("--control" in sys.argv)))))
    os.environ["DIES"] = "1"
    first = tl("ms", c.graph, "--to", c.root / "night.ms", input=output)
    need(first.returncode in (0, -signal.SIGKILL), said(first))
    del os.environ["DIES"]
    print("it has left", sorted(path.name for path in c.root.glob("*night*")))
    for name in "night.ms", ".night.ms.writing":
        shutil.rmtree(c.root / name, ignore_errors=True)
    again = tl("ms", c.graph, "--to", c.root / "night.ms", input=output)
    print(f"given again, it exits {again.returncode}: {said(again)}")
    sys.exit(int(again.returncode != 0))
