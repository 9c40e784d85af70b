#!/usr/bin/python3
"""Promise (E11, E3): until `recover`, any command says that etcd is empty or old, rather than give a false answer. A run that was
stopped stays stopped.

Steps: a run is under way. A power cut takes etcd's data. etcd is started, then `stop`, then the agents. `stop` exits 0 and says
nothing, but has stopped nothing: after `recover` the run goes on. It is the same if the agents never stopped, and `stop` is given
while etcd is restarting. With the argument `late`, `stop` is given once the agents have noticed; it exits 1 and names `recover`.
With `named` the commands have --run. They exit 2 at once with "the cluster has no run named g", although no agent has answered.

Cause: linux/cluster/client_session.cpp. An etcd with no record at all passes for a cluster in its normal phase with no runs. In `ask`,
the status that is then fetched for a `stop` says that the cluster is suspended, but its phase is not looked at. `await_choice` refuses a
name on etcd's word alone."""
# Bug: 821
# Cases: named
from support.lab import *

with Lab() as c:
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3).returncode == 0 and c("feed", "dish", input=os.urandom(1000 * F)).returncode == 0, "the run")
    for m in c.machines: c.kill(m)
    empty_etcd(c); need(until(lambda: etcdctl(c, "get", "x").returncode == 0, 60), "etcd")
    def start_agents():
        for m in c.machines: c.agent(m)
        need(until(lambda: (s := c.status()) and any("recover" in p for p in s["problems"]), 60), "the agents do not notice")
    if "late" in sys.argv: start_agents()
    commands = [[verb, "--run", "g"] for verb in ("status", "stop", "delete", "audit")] if "named" in sys.argv else [["stop"]]
    given = [c.start(words[0], [T, *words, *c.at]) for words in commands]
    until(lambda: all(p.poll() is not None for p in given), 4)  # Whoever waits has read etcd by then, or else gets the right answer.
    if "late" not in sys.argv: start_agents()
    need(until(lambda: all(p.poll() is not None for p in given), 60), "a command does not end")
    said = {words[0]: (c.root / f"{words[0]}.log").read_text().strip() for words in commands}
    for (verb, text), p in zip(said.items(), given): print(f"{verb}: exit {p.returncode}; {text}")
    need(c("recover", "--machines", 3).returncode == 0, "recover")
    state = status(c, "g")["state"]; print("after recover the run is", state)
    if "named" in sys.argv: sys.exit(int(any("no run named" in text for text in said.values())))
    sys.exit(int(given[0].returncode == 0 and state == "running"))
