#!/usr/bin/env python3
"""docs/sources.md: "The command, and all that it starts, is killed when the agent ends, however that ends." The fix of 157 misses this.

Every process named tidelock is killed, as by `killall -9 tidelock`: the agents, and the source's keeper, which has that name too. A command under `timeout` is in a
process group of its own, so the shell's watcher misses it, and it lives on with whatever port it holds. With KEEPER=0 only the agents are killed, and it dies."""
# Bug: 609
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); noted = c.root / "pid"; write_graph(c, f"timeout 12h sh -c 'echo $$ > {noted}; exec sleep 60'; true")
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    need(until(lambda: noted.exists() and noted.read_text()) and (shell := until(lambda: dish(c).get("source_pid"))), "no source")
    pid, keeper = int(noted.read_text()), int(Path(f"/proc/{shell}/stat").read_text().rpartition(")")[2].split()[1])
    for m in c.machines: c.sig(m, signal.SIGSTOP)  # So that all end at once.
    if os.environ.get("KEEPER") != "0" and Path(f"/proc/{keeper}/comm").read_text() == "tidelock\n": os.kill(keeper, signal.SIGKILL)
    for m in c.machines: c.kill(m)
    lives = not until(lambda: not alive(pid), 5); print("the command is", "alive" if lives else "dead")
    if lives: os.kill(pid, signal.SIGKILL)
    sys.exit(int(lives))
