#!/usr/bin/python3
"""docs/correlator.md: if `ms` is killed, the set keeps the integrations that it had.

strace sends SIGKILL when `ms` is about to swap two names at the end of a write. Whole columns are then read, in
another process, and must be the first rows of the night's. With --control it is not killed."""
# Bug: 1622
import shutil
import subprocess
import sys

from support.lab import Lab, T, design, need, ok, tl

READ = """import sys
from casacore.tables import table
left, whole = (table(path, ack=False) for path in sys.argv[1:])
for name in "TIME", "ANTENNA1", "EXPOSURE", "DATA":
    assert (left.getcol(name) == whole.getcol(name, 0, left.nrows())).all(), name
"""
if not shutil.which("strace") or subprocess.run([sys.executable, "-c", "import casacore.tables"]).returncode != 0:
    sys.exit(77)

with Lab() as c:
    def write(name, *before):
        return subprocess.run([*before, T, "ms", c.graph, "--to", c.root / name, "--plain-weights"],
                              input=output, capture_output=True)

    first = design(c.graph, "--inputs", 60, "--bandwidth", 64000, "--channels", 8, "--integration", 16, "--simulate")
    output = ok(tl("reference", c.graph, "--rounds", first + 4 * 16, "--output", "visibilities"), "reference")
    ok(write("whole.ms"), "ms")
    kill = "strace", "-f", "-e", "trace=renameat2", "-e", "inject=renameat2:signal=KILL:when=2"
    done = write("left.ms", *kill * ("--control" not in sys.argv))
    need((c.root / "left.ms").exists() and (done.returncode != 0 or "--control" in sys.argv), done)
    read = subprocess.run([sys.executable, "-c", READ, c.root / "left.ms", c.root / "whole.ms"], capture_output=True)
    print("the reader exits", read.returncode, read.stderr.decode()[-300:])
    sys.exit(int(read.returncode != 0))
