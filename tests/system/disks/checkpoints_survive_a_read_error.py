#!/usr/bin/env python3
"""Data that cannot be replaced is never lost, and a failure costs only time. A disk "can fail a read and pass the next", which logs allow for.

A run with --retain is stopped, so its checkpoints are all that stands for the input that was trimmed. The two machines restart, one with an empty disk. The other's disk fails
the reads of the checkpoints' files for a moment, with EIO. The agent deletes those files, which are sound. The run can never go on, and the input that was acknowledged beyond
them is never computed. With `both` no disk is lost, and both have that moment, as on one host or shared storage. With `sound` no read fails, and the run goes on.

CheckpointStore's constructor (checkpoint/checkpoint_store.cpp) takes a read that gave nothing for a file with no snapshots, and drop() removes such a file."""
# Bug: 702
# Cases: both
import sys
sys.dont_write_bytecode = True
from support.lab import *

SHIM = r'''#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
ssize_t preadv2(int fd, const struct iovec* parts, int count, off_t at, int flags) {
  char link[64], path[4096] = {0}; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".cut") && access(getenv("OUTAGE"), F_OK) == 0) return errno = EIO, -1;
  return ((ssize_t (*)(int, const struct iovec*, int, off_t, int))dlsym(RTLD_NEXT, "preadv2"))(fd, parts, count, at, flags);
}'''

case, N = (sys.argv[1:] or [""])[0], 8000; data = os.urandom(2 * N * F)
with Lab() as c:
    shim, outage = preload(c, SHIM), c.root / "outage"
    c.cluster(2); need(c("submit", c.graph, "--machines", 2, "--retain", 1000).returncode == 0, "submit")
    for first in range(0, N, 1000): feed(c, data[first * F:(first + 1000) * F], first); time.sleep(.5)
    need(until(lambda: (x := c.status()) and x["inputs"][0]["first"] > 0 and c.saved() >= N, 60), "nothing was trimmed")
    need(c("stop").returncode == 0, "stop"); feed(c, data[N * F:], N)
    time.sleep(3); need(until(lambda: (x := c.status()) and not x["problems"], 60), "not clean")
    def cuts(): return {m: len(list((c.root / m).glob("runs/*/*/*.cut"))) for m in c.machines}
    print("files of checkpoints:", cuts()); power_off(c, c.machines)
    if case != "both": shutil.rmtree(c.root / "m1")
    if case != "sound": outage.touch()
    for m in c.machines: c.agent(m, pre=["env", f"LD_PRELOAD={shim}", f"OUTAGE={outage}"])
    until(lambda: not any(cuts().values()), 5); outage.unlink(missing_ok=True); print("once the disk reads again:", cuts())
    power_off(c, c.machines)
    for m in c.machines: c.agent(m)
    r = c("submit", c.graph, "--rate", "max", "--retain", "all", "--rounds", 2 * N, timeout=15); print("submit:", r.returncode, said(r))
    went_on = until(lambda: c.saved() >= 2 * N, 30); print(f"saved {c.saved()} of {2 * N};", (c.status() or {}).get("problems"))
    sys.exit(int(not went_on))
