#!/usr/bin/env python3
"""A failure costs time, but not without measure: saved rounds can be read while each has a sound copy.

Every copy of an output has scattered damage, in other records, and the disks are slow to take what mends it. `read` makes a new connection, with its handshake, at every gap:
two for every 16 rounds. On a busy host that was too slow for the case `all` of 710.

Fetcher::ask_next (log/fetcher.cpp) hangs up on a source as soon as that lacks one round."""
# Bug: 972
import sys
sys.dont_write_bytecode = True
from support.lab import *

SHIM = r'''#include <stdlib.h>
#include <sys/uio.h>
ssize_t pwritev(int fd, const struct iovec* parts, int count, off_t at) {
  if (access(getenv("SLOW"), F_OK) == 0) usleep(50000);
  return ((ssize_t (*)(int, const struct iovec*, int, off_t))dlsym(RTLD_NEXT, "pwritev"))(fd, parts, count, at);
}'''
COUNTER = r'''#include <sys/socket.h>
int connect(int fd, const struct sockaddr* to, socklen_t size) { write(2, "<dial>", 6); return syscall(SYS_connect, fd, to, size); }'''

N = 8000
with Lab() as c:
    slow = c.root / "slow"; shim = preload(c, SHIM).rename(c.root / "slow.so"); c.cluster(0)
    for i in range(3): c.agent(f"m{i}", pre=["env", f"LD_PRELOAD={shim}", f"SLOW={slow}"])
    need(c("submit", c.graph, "--machines", 3, "--rate", "max", "--rounds", N).returncode == 0, "submit"); feed(c, os.urandom(N * F), 0)
    need(until(lambda: (x := c.healthy()) and x["state"] == "done", 60), "not done")
    before = c("read", "out").stdout; need(len(before) == N * F, "read")
    machines = [f"m{i}" for i in range(3)]; power_off(c, machines)
    for i, m in enumerate(machines):
        for path in log_files(c.root / m, 1):
            first, content = int(path.stem.split("-")[2]), bytearray(path.read_bytes())
            for record in range((4 * i - first) % 16, len(content) // (F + 8), 16): content[record * (F + 8)] ^= 1
            path.write_bytes(content)
    slow.touch()
    for m in machines: c.start(m)
    need(until(lambda: (x := c.status()) and all(m["up"] and m["pid"] == c.procs[m["name"]].pid for m in x["machines"]), 60), "not back")
    os.environ["LD_PRELOAD"] = str(preload(c, COUNTER)); r = c("read", "out", timeout=120); dials = r.stderr.count(b"<dial>")
    print(f"read: rc={r.returncode}, {len(r.stdout) // F} of {N} rounds, over {dials} connections")
    sys.exit(int(r.stdout != before or dials > 200))
