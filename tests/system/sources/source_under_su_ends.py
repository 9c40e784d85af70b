#!/usr/bin/env python3
"""O4, docs/sources.md: "The command, and all that it starts, is killed when the agent ends, however that ends."

The source is `su - USER -c COMMAND`, in the foreground. Its agent and keeper are killed together. With DAEMON=1 the command has also lost its parent, a while before. With CONTROL=1 it only leaves its session and environment.

Cause: `su -` makes a session, clears the environment, and through pam_limits resets the limit on file locks. Those were all three marks that the watcher knew (src/linux/host/source_keeper.cpp)."""
# Bug: 953
# Cases: DAEMON=1
import sys
sys.dont_write_bytecode = True
from support.lab import *

if sp.run("su - nobody -s /bin/sh -c true", shell=True, stdin=sp.DEVNULL, capture_output=True).returncode: sys.exit(77)
SHELL = "env -i /usr/bin/setsid sh" if "CONTROL" in os.environ else "su - nobody -s /bin/sh"
with Lab() as c:
    c.cluster(3); noted = c.root / "pid"; daemon = "DAEMON" in os.environ
    write_graph(c, f"{SHELL} -c 'sleep 600 & echo $!' > {noted}; sleep 600" if daemon else f"{SHELL} -c 'echo $$; exec sleep 600' > {noted}")
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    need(until(lambda: noted.exists() and noted.read_text()) and (shell := until(lambda: dish(c).get("source_pid"))), "no source")
    pid, keeper = int(noted.read_text()), int(Path(f"/proc/{shell}/stat").read_text().rpartition(")")[2].split()[1]); head = dish(c)["machines"][0]
    time.sleep(3 * daemon)
    c.sig(head, signal.SIGSTOP)  # So that the two die at one moment.
    os.kill(keeper, signal.SIGKILL)
    c.kill(head); c.start(head); lives = not until(lambda: not alive(pid), 30); print("the command is", "alive" if lives else "dead")
    if lives: os.kill(pid, signal.SIGKILL)
    sys.exit(int(lives))
