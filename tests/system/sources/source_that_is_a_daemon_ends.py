#!/usr/bin/env python3
"""O4, docs/sources.md: "The command, and all that it starts, is killed when the agent ends, however that ends." The fix of 990 misses this.

As in 990, an agent and its source's keeper are killed together, but the command has left its session too, as a daemon does. It lives on.

Cause: the watcher (kShellPreamble, src/linux/host/source_keeper.cpp) knows a process only by its session or its environment."""
# Bug: 841
import resource, sys
sys.dont_write_bytecode = True
from support.lab import *

if resource.getrlimit(10)[1] != resource.RLIM_INFINITY: sys.exit(77)  # RLIMIT_LOCKS, by which it is found.
with Lab() as c:
    c.cluster(3); noted = c.root / "pid"; write_graph(c, f"env -i /usr/bin/setsid sh -c 'echo $$ > {noted}; exec sleep 600' <&- >&- 2>&- & sleep 600")
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    need(until(lambda: noted.exists() and noted.read_text()) and (shell := until(lambda: dish(c).get("source_pid"))), "no source")
    pid, keeper = int(noted.read_text()), int(Path(f"/proc/{shell}/stat").read_text().rpartition(")")[2].split()[1]); head = dish(c)["machines"][0]
    c.sig(head, signal.SIGSTOP)  # So that the two die at one moment.
    os.kill(keeper, signal.SIGKILL)
    c.kill(head); c.start(head); lives = not until(lambda: not alive(pid), 30); print("the command is", "alive" if lives else "dead")
    if lives: os.kill(pid, signal.SIGKILL)
    sys.exit(int(lives))
