#!/usr/bin/env python3
"""A source that sends is a client, and must find its log even if its machine has lost its own way to etcd."""
# Bug: 766
import os
import sys

from support.lab import F, GRAPH, Lab, T, need, port, until

with Lab() as c:
    c.cluster(0)
    for name in "m0", "m1", "m2":
        gate = f"127.0.0.1:{port()}"
        c.start(f"to-{name}", ["etcd", "gateway", "start", "--endpoints", c.url.removeprefix("http://"),
                               "--listen-addr", gate, "--retry-delay", "100ms"])
        c.start(name, [T, "agent", "--etcd", f"http://{gate}", "--key", c.root / "key", "--name", name,
                       "--dir", c.root / name, "--listen", "127.0.0.1:0"])
    data = os.urandom(100 * F)
    (c.root / "data").write_bytes(data)
    command = f"until [ -e {c.root}/go ]; do sleep 0.1; done; tidelock feed --from 0 < {c.root}/data; sleep 600"
    c.graph.write_text(GRAPH.replace('stage = "input"', f'stage = "input"\nmachine = "m1"\nsource = "{command}"'))
    need(c("submit", c.graph, "--machines", 3, "--rate", "max").returncode == 0, "submit")
    need(until(lambda: (x := c.status()) and x["inputs"] and x["inputs"][0]["open"]
               and x["inputs"][0]["machines"][0] == "m1", 60), "the feed is not open on m1")
    c.kill("to-m1")
    (c.root / "go").touch()
    saved = until(lambda: c.saved() >= 100, 60)
    print("saved:", c.saved(), (c.status() or {}).get("problems"))
    sys.exit(int(not saved or c("read", "--feed", "dish").stdout != data))
