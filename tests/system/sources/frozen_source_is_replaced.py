#!/usr/bin/env python3
"""docs/sources.md: "One that a signal has stopped is replaced after 6 s." The brief: pausing a process may cost time, and no more.
The source is the document's own example, `my-generator --first {from}`. The generator is stopped with SIGSTOP. It is never replaced, the
run stands still for good, and status lists no problem. A `receive` whose command needs a shell (a quote, a `$`, a pipe) fares the same, and then
its standby is never turned to, so every sample from then on is lost."""
# Bug: 150
import sys
sys.dont_write_bytecode = True
from support.lab import *

GENERATOR = f"""
import itertools, os, struct, sys
for r in itertools.count(int(sys.argv[1])): sys.stdout.buffer.write(struct.pack("<QQ", r, os.getpid()).ljust({FRAME}))
"""
with Lab() as c:
    c.cluster(3); (c.root / "generator.py").write_text(GENERATOR)
    write_graph(c, f"{sys.executable} {c.root}/generator.py {{from}}", rate=2000)
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); need(until(lambda: dish(c).get("acked", 0) > 2000), "no frames")
    pid = struct.unpack("<QQ", c("read", "--feed", "dish").stdout[-FRAME:][:16])[1]
    os.kill(pid, signal.SIGSTOP); time.sleep(3); stuck_at = dish(c)["acked"]
    goes_on = until(lambda: dish(c).get("acked", 0) > stuck_at + 2000, 40)
    print(f"generator {pid} stopped at round {stuck_at}; acked now {dish(c)['acked']}, the generator is {'still there' if alive(pid) else 'gone'}, problems: {c.status()['problems']}")
    sys.exit(int(not goes_on))
