#!/usr/bin/env python3
"""An agent with --no-encrypt is refused by every agent without that option.

One is started beside three that encrypt. Right: it does not count as up. Seen: it joins, `submit --machines 4` counts
it, and status is clean. With --control it has another key instead."""
# Bug: 1946
import os
import sys

from support.lab import Lab, T, need, said, until

with Lab() as c:
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3).returncode == 0 and until(c.healthy, 60), "submit")
    if "--control" in sys.argv:
        (c.root / "other").write_bytes(os.urandom(32))
        c.start("plain", [T, "agent", "--etcd", c.url, "--key", c.root / "other", "--name", "plain",
                          "--dir", c.root / "plain", "--listen", "127.0.0.1:0"])
    else:
        c.agent("plain", post=["--no-encrypt"])
    seen = until(lambda: (x := c.status()) and any(m["name"] == "plain" and m["up"] for m in x["machines"]) and x, 20)
    counted = c("submit", c.graph, "--name", "four", "--machines", 4, "--wait", 5)
    print("it is up:", bool(seen), "problems:", seen and seen["problems"], "submit:", counted.returncode, said(counted))
    sys.exit(int(bool(seen)))
