#!/usr/bin/env python3
"""O4, docs/sources.md: "The command, and all that it starts, is killed when the agent ends, however that ends." The fix of 609 misses this.

A source's keeper is killed, as by the kernel for memory, or by anything that goes by its command line, which still says tidelock. The agent lives, and starts another
source. The first command, under `timeout`, lives on with whatever port it holds, also after the agent has ended. With KEEPER=0 it dies.

Cause: only the keeper knows the descendants (src/linux/host/source_keeper.cpp); the agent does not take them in when it dies."""
# Bug: 739
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); noted = c.root / "pid"; write_graph(c, f"timeout 12h sh -c 'echo $$ > {noted}; exec sleep 60'; true")
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    need(until(lambda: noted.exists() and noted.read_text()) and (shell := until(lambda: dish(c).get("source_pid"))), "no source")
    pid, keeper = int(noted.read_text()), int(Path(f"/proc/{shell}/stat").read_text().rpartition(")")[2].split()[1])
    if os.environ.get("KEEPER") != "0": os.kill(keeper, signal.SIGKILL); time.sleep(1)
    for m in c.machines: c.kill(m)
    lives = not until(lambda: not alive(pid), 5); print("the command is", "alive" if lives else "dead")
    if lives: os.kill(pid, signal.SIGKILL)
    sys.exit(int(lives))
