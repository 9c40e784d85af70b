#!/usr/bin/env python3
"""docs/runs.md: "a stage that fails rewinds only its own run"; docs/promises.md: the cluster "gives up only on a graph that lacks the memory or the descriptors to start at all".
A graph that `check` accepts aborts the coordinator's agent, then the agent that takes over, and so on, again after every restart. That takes every
other run down too, and the run can be neither stopped nor deleted. It needs about 350,000 links with a delay of 256 or more. The observatory's graph for both polarisations, `correlator --inputs 512
--polarisations 2 --machines 600`, has 525,952 with a delay of 2048. The graph here has as many, with thin frames to spare the host.
This holds if the graph is accepted, no agent dies, and the cluster takes orders after the run has been stopped."""
# Bug: 160
# Cores: 4
import sys
sys.dont_write_bytecode = True
from support.lab import *

SIDE, LINKS = 6, 526_000
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--synthetic", 1).returncode == 0, "submit"); need(until(c.saved), "the small run did not start")
    nodes = [f"{{name='{kind}{i}',stage='{stage}',params={{seed={i}}}}}" for kind, stage in (("a", "noise"), ("b", "mix")) for i in range(SIDE)]
    links = [f"{{from='a{n % SIDE}',to='b{n // SIDE % SIDE}'}}" for n in range(LINKS)]
    (wide := c.root / "wide.toml").write_text("name='wide'\nrate=1\ndefaults={frame=4,delay=256,bound=260}\noutput=[{name='out',from='b0'}]\n"
                                              "node=[\n" + ",\n".join(nodes) + "]\nlink=[\n" + ",\n".join(links) + "]\n")
    r = c("submit", wide, timeout=40); print("submit:", r.returncode, r.stderr.decode()[:200])
    dead = lambda: [m for m in c.machines if c.procs[m].poll() is not None]
    def has_every_peak():  # A status goes out only once etcd has them.
        said = c("status", "--json", "--run", "wide", timeout=60); links = json.loads(said.stdout)["links"] if said.returncode == 0 else []
        return len(links) == LINKS and all(link["peak"] >= 256 for link in links)
    def obeys(*order): return c(*order, timeout=15).returncode == 0 and not dead()
    def shows_peaks(): return until(lambda: time.sleep(2) or dead() or has_every_peak(), 200) and not dead()
    holds = (r.returncode == 0 and shows_peaks() and obeys("stop", "--run", "wide") and not time.sleep(5) and shows_peaks()
             and obeys("stop", "--run", "g") and obeys("delete", "--run", "wide"))
    for m in dead(): print(m, "ended with", c.procs[m].returncode, (c.root / f"{m}.log").read_text().splitlines()[-1:])
    sys.exit(int(not holds))
