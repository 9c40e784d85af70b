#!/usr/bin/env python3
"""checker/promises/PROMISES.md, E3 and B15: runs that were under way go on after `recover`, and what holds no data is not waited for.
docs/deploy.md: an agent with --coordinate-only takes no nodes, logs or checkpoints, and suggests a second one.

Three workers and two such agents. The two are lost together with etcd, as when they share its machines. Every worker keeps running, with its disk.
After `recover` the feed and the output stay closed, "since the disks of boss0 and boss1 may have later rounds". `forget` of both does not help: the run never takes input again.
With the argument `one`, only one of them is lost, and the run goes on. With `new-folders` both come back empty.

Cause: ClusterRecord::disks_missing_since and give_up_disk (cluster/cluster_map.cpp) and RunReports::unheard count machines with no cores. awaits_lone_disk leaves them out."""
# Bug: 761
# Open: always
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(3); bosses = ["boss0", "boss1"]
    for name in bosses: c.agent(name, post=["--coordinate-only"])
    need(c("submit", c.graph, "--machines", 5).returncode == 0, "submit"); data = os.urandom(200 * F); feed(c, data[:100 * F], 0)
    need(until(c.healthy, 60), "a clean status"); time.sleep(4)
    gone = bosses[:1] if "one" in sys.argv else bosses
    power_off(c, ["etcd", *gone]); shutil.rmtree(c.root / "etcd"); c.start("etcd")
    back = gone * ("new-folders" in sys.argv)
    for name in back: shutil.rmtree(c.root / name); c.start(name)
    need(c("recover", "--machines", 5 - len(gone) + len(back), timeout=90).returncode == 0, "recover")
    for name in gone: c("forget", name)  # Of two that are back with new disks, the second is given up by itself.
    r = c("feed", "dish", "--from", 100, input=data[100 * F:], timeout=30); print("feed:", r.returncode, (c.status() or {}).get("problems"))
    sys.exit(int(r.returncode != 0 or c("read", "dish", "--feed").stdout != data))
