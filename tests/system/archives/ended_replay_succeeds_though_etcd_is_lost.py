#!/usr/bin/env python3
"""A replay that had saved all its rounds exited 1 with "somebody has stopped the replay", if etcd was lost while it waited for full redundancy."""
# Bug: 385
import sys
sys.dont_write_bytecode = True
from support.lab import *
import base64, urllib.request

with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--rounds", 500, "--synthetic", 1, "--machines", 3).returncode == 0, "submit")
    need(x := until(lambda: (x := c.healthy()) and x["state"] == "done" and x, 60), "not done")
    c.kill(next(m for m in c.machines if m != x["coordinator"]))  # While it is down, status has a problem, and the command lingers.
    replay = c.start("replay", [T, "replay", *c.at, "--name", "again"])
    def is_done(): return (r := c("status", "--run", "again", "--json")).returncode == 0 and json.loads(r.stdout)["state"] == "done"
    need(until(is_done, 60), "the replay did not end"); time.sleep(2)
    keys = {name: base64.b64encode(value).decode() for name, value in (("key", b"/tidelock/"), ("range_end", b"/tidelock0"))}
    urllib.request.urlopen(c.url + "/v3/kv/deleterange", json.dumps(keys).encode())
    until(lambda: replay.poll() is not None, 20); said = (c.root / "replay.log").read_text(); print(replay.poll(), said)
    sys.exit(int("stopped" in said))
