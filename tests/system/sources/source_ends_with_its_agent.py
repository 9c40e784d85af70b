#!/usr/bin/env python3
"""docs/sources.md: "The command, and all that it starts, is killed when the agent ends, however that ends", and "When the head moves, the command is killed there".
The command is an ordinary one under coreutils' `timeout`. It outlives `stop`, `delete` and the death of every agent, and goes on holding its UDP port, so the
next night's source on that machine can never bind it. (`setsid` does the same.)"""
# Bug: 157
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); udp = port()
    (c.root / "rx.py").write_text(f"import os, socket, time\ns = socket.socket(type=socket.SOCK_DGRAM); s.bind(('127.0.0.1', {udp}))\n"
                                  f"open('{c.root}/pid', 'w').write(str(os.getpid())); time.sleep(100)\n")
    write_graph(c, f"timeout 12h {sys.executable} {c.root}/rx.py")
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    need(until(lambda: (c.root / "pid").exists() and (c.root / "pid").read_text()), "no source"); pid = int((c.root / "pid").read_text())
    try:
        need(c("stop").returncode == 0 and c("delete", "--run", "g").returncode == 0, "stop and delete"); time.sleep(2)
        after_delete = alive(pid); need(c("submit", c.graph, "--name", "next").returncode == 0, "submit"); time.sleep(3)
        print("after stop and delete it is", "alive;" if after_delete else "dead;", "the next run's problems:", c.status()["problems"])
        pid = int((c.root / "pid").read_text())
        for m in c.machines: c.kill(m)
        time.sleep(2); after_agents = alive(pid); print("after every agent was killed it is", "alive" if after_agents else "dead")
    finally:
        if alive(pid): os.kill(pid, signal.SIGKILL)
    sys.exit(int(after_delete or after_agents))
