#!/usr/bin/python3
"""`ms` with no --from is started on a live run with --retain, as it is after a failure of its host. It must not fail
because the round that it chose itself is trimmed. Each of its connections takes 0.4 s to make, so that a trim falls
within its start. With --control nothing is trimmed."""
# Bug: 1626
import sys

from support.lab import Lab, T, design, need, ok, preload, until

SLOW = """int connect(int fd, const void* address, unsigned size) {
  usleep(400000);
  return syscall(SYS_connect, fd, address, size);
}"""

with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 128000, "--channels", 8, "--integration", 256, "--simulate")
    c.cluster(3)
    ok(c("submit", c.graph, *["--retain", 4000] * ("--control" not in sys.argv)), "submit")
    slowly = "env", f"LD_PRELOAD={preload(c, SLOW)}"
    need(until(lambda: c.saved() > 6000), "the run did not get going")
    for attempt in range(4):
        code = c.start("ms", [*slowly, T, "ms", *c.at, "--to", c.root / f"{attempt}.ms"]).wait(60)
        last = (c.root / "ms.log").read_text().splitlines()[-1]
        need(code == 0 or "trimmed" in last, last)
        if code != 0:
            sys.exit(f"attempt {attempt} exits {code}: {last}")
