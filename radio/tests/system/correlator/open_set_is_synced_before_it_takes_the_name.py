#!/usr/bin/python3
"""A power cut must not spoil an open Measurement Set. So whatever `ms` gives the set's name is on the disk, every file
and folder of it, and the swap of names is on the disk before the other copy is changed."""
# Bug: 1422
import os
import sys
from pathlib import Path

from support.lab import Lab, T, design, need, ok, preload, said, tl

# It prints each sync, and each swap with all that is about to take the name.
DISK = """#include <ftw.h>
#include <stdio.h>
#include <sys/stat.h>
static void show(const char* what, const struct stat* file) {
  dprintf(1, "%s %lu:%ld.%ld:%ld\\n", what, file->st_ino, file->st_mtim.tv_sec, file->st_mtim.tv_nsec, file->st_size);
}
static int list(const char* path, const struct stat* file, int kind) { show("has", file); return 0; }
int fsync(int fd) { struct stat file; fstat(fd, &file); show("synced", &file); return 0; }
int renameat2(int from_at, const char* from, int to_at, const char* to, unsigned flags) {
  ftw(to, list, 8);
  dprintf(1, "swap 0\\n");
  return syscall(SYS_renameat2, from_at, from, to_at, to, flags);
}"""

if not Path(T + "-ms").exists():
    sys.exit(77)
with Lab() as c:
    first = design(c.graph, "--inputs", 3, "--channels", 16, "--integration", 64, "--simulate")
    output = ok(tl("reference", c.graph, "--rounds", first + 4 * 64, "--output", "visibilities"), "reference")
    os.environ["LD_PRELOAD"] = str(preload(c, DISK))
    done = tl("ms", c.graph, "--to", c.root / "night.ms", input=output)
    need(done.returncode == 0, said(done))
    events = [line.split() for line in done.stdout.decode().splitlines()]
    synced, unsynced, swaps, loose_swaps = set(), 0, 0, 0
    for (what, file), (then, next_file) in zip(events, events[1:] + [["", ""]]):
        if what == "synced":
            synced.add(file)
        unsynced += what == "has" and file not in synced
        swaps += what == "swap"
        loose_swaps += what == "swap" and (then, next_file.split(":")[0]) != ("synced", str(c.root.stat().st_ino))
    need(swaps >= 6, "it swaps names for each integration")
    print(f"in {swaps} swaps, {unsynced} files were not synced before, and the folder {loose_swaps} times not after")
    sys.exit(int(unsynced + loose_swaps > 0))
