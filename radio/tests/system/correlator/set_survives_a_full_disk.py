#!/usr/bin/python3
"""A damaged result, which the fix of 785 leaves. docs/checklist.md: beyond the retention, "the Measurement Sets are
your copy". A failure is exit code 1.

The disk that `ms` writes to fills up. It aborts, and most times the whole set cannot be opened any more, with all the
integrations that it had written. In the case `kill` it gets SIGKILL instead, to the same effect. With --control
neither happens. In the case `nfs` it is killed on a disk that cannot swap two names.

Cause: MeasurementSet::note (radio/ms/measurement_set.cpp) rewrites the set's headers in place, one after the other,
after every integration. On a full disk casacore's destructor then throws too."""
# Bug: 1422
# Cases: kill, nfs
import os
import subprocess as sp
import sys
import time

from support.lab import Lab, T, design, need, ok, preload, tl

OPEN = "import sys; from casacore.tables import table; table(sys.argv[1], ack=False).getcol('DATA')"
control = "--control" in sys.argv
if sp.run([sys.executable, "-c", "import casacore.tables"]).returncode:
    sys.exit(77)
if "mounts" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "mounts"])


def fill(disk, turn):
    size = 100000 if control else 3000 + 500 * turn
    need(sp.run(["mount", "-t", "tmpfs", "-o", f"size={size}k", "sets", disk]).returncode == 0, "mount")
    code = tl("ms", c.graph, "--to", disk / "night.ms", input=output).returncode
    sp.run(["mount", "-o", "remount,size=100m", disk], check=True)
    return code


def kill(disk, turn):
    ms = c.start("ms", [T, "ms", c.graph, "--to", disk / "night.ms"], stdin=sp.PIPE)
    ms.stdin.write(output[:len(output) // 20000 * (1500 + 37 * turn)])
    ms.stdin.flush()
    time.sleep(turn / 4000)
    if not control:
        ms.kill()
    ms.stdin.close()
    return ms.wait(60)


with Lab() as c:
    design(c.graph, "--inputs", 8, "--channels", 64, "--integration", 64, "--simulate")
    output = ok(tl("reference", c.graph, "--rounds", 20000, "--output", "visibilities"), "reference")
    if "nfs" in sys.argv:
        os.environ["LD_PRELOAD"] = str(preload(c, "#include <errno.h>\nint renameat2() { errno = EINVAL; return -1; }"))
    end, turns = (kill, 24) if "kill" in sys.argv or "nfs" in sys.argv else (fill, 8)
    codes, damaged = set(), 0
    for turn in range(turns):
        disk = c.root / str(turn)
        disk.mkdir()
        codes.add(end(disk, turn))
        if "nfs" in sys.argv and not (disk / "night.ms").exists():
            (disk / "night.ms.moved").rename(disk / "night.ms")
        damaged += sp.run([sys.executable, "-c", OPEN, disk / "night.ms"], capture_output=True).returncode != 0
        if end is fill:
            sp.run(["umount", disk], check=True)
    print(f"{damaged} of {turns} sets cannot be read; ms ended with {codes}")
    sys.exit(int(damaged > 0 or -6 in codes))
