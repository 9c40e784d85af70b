#!/usr/bin/env python3
"""docs/runs.md: "a stage that fails rewinds only its own run"; docs/promises.md: the cluster "gives up only on a graph that lacks the memory or the descriptors to start at all".
A graph that `check` accepts aborts the coordinator's agent, then the agent that takes over, and so on, again after every restart. That takes every
other run down too, and the run can be neither stopped nor deleted. It needs about 350,000 links with a delay of 256 or more. The observatory's graph for both polarisations, `correlator --inputs 512
--polarisations 2 --machines 600`, has 525,952 with a delay of 2048. The graph here has as many, with thin frames to spare the host.
Cause: the links' peaks are one value in etcd (OpenRun::peaks_note_, src/coordinator/stored_counts.hpp), at 3 bytes for each link, and EtcdStore::commit()
(src/linux/etcd/etcd_store.cpp) asserts that a value has at most 1 MiB. Plan::peaks has them all too, in one record, once the run ends; etcd refuses a write of over 1.5 MiB.
This holds if the graph is refused, or if no agent dies and the cluster takes orders after the run has been stopped."""
# Open: always
import sys
sys.dont_write_bytecode = True
from lab import *

SIDE, LINKS = 6, 526_000
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--synthetic", 1).returncode == 0, "submit"); need(until(c.saved), "the small run did not start")
    nodes = [f"{{name='{kind}{i}',stage='{stage}',params={{seed={i}}}}}" for kind, stage in (("a", "noise"), ("b", "mix")) for i in range(SIDE)]
    links = [f"{{from='a{n % SIDE}',to='b{n // SIDE % SIDE}'}}" for n in range(LINKS)]
    (wide := c.root / "wide.toml").write_text("name='wide'\nrate=1\ndefaults={frame=4,delay=256,bound=260}\noutput=[{name='out',from='b0'}]\n"
                                              "node=[\n" + ",\n".join(nodes) + "]\nlink=[\n" + ",\n".join(links) + "]\n")
    r = c("submit", wide, timeout=40); print("submit:", r.returncode, r.stderr.decode()[:200])
    dead = lambda: [m for m in c.machines if c.procs[m].poll() is not None]
    is_gone = r.returncode == 2
    if not is_gone and not until(lambda: c("status", "--run", "wide", timeout=5) and len(dead()) >= 2, 35) and not dead():
        c("stop", "--run", "wide", timeout=15); time.sleep(8)
        codes = [c("stop", "--run", "g", timeout=15).returncode, c("delete", "--run", "wide", timeout=15).returncode]
        print("after it was stopped, stopping the other run and deleting this one gave", codes); is_gone = codes == [0, 0]
    for m in dead(): print(m, "ended with", c.procs[m].returncode, (c.root / f"{m}.log").read_text().splitlines()[-1:])
    sys.exit(int(bool(dead()) or not is_gone))
