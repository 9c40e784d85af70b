#!/usr/bin/env python3
"""O4, docs/sources.md: "The command, and all that it starts, is killed when the agent ends, however that ends." The fix of 739 misses this.

An agent and its source's keeper are killed together, as by anything that goes by their command lines, which both say tidelock. The command, under `timeout`, lives on
with whatever port it holds, also after the agent has been started again. With `by-name` so is all else of the source that says so.
With KEEPER=0 only the agent is killed, and it dies.

Cause: only a living agent looks for what a dead keeper has left (kill_all_with, src/linux/host/child_source.cpp)."""
# Bug: 836
# Cases: by-name
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); noted = c.root / "pid"; write_graph(c, f"timeout 12h sh -c 'echo $$ > {noted}; exec sleep 60'; true")
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    need(until(lambda: noted.exists() and noted.read_text()) and (shell := until(lambda: dish(c).get("source_pid"))), "no source")
    pid, keeper = int(noted.read_text()), int(Path(f"/proc/{shell}/stat").read_text().rpartition(")")[2].split()[1]); head = dish(c)["machines"][0]
    print("the keeper's command line:", Path(f"/proc/{keeper}/cmdline").read_text().split("\0")[:2])
    c.sig(head, signal.SIGSTOP)  # So that the two die at one moment.
    if "by-name" in sys.argv:
        os.kill(keeper, signal.SIGSTOP)
        for each in [int(p.name) for p in Path("/proc").glob("[0-9]*")]:
            try:
                if os.getpgid(each) == shell and b"tidelock" in Path(f"/proc/{each}/cmdline").read_bytes(): os.kill(each, signal.SIGKILL)
            except OSError: pass
    if os.environ.get("KEEPER") != "0": os.kill(keeper, signal.SIGKILL)
    c.kill(head); c.start(head); lives = not until(lambda: not alive(pid), 8); print("the command is", "alive" if lives else "dead")
    if lives: os.kill(pid, signal.SIGKILL)
    sys.exit(int(lives))
