#!/usr/bin/env python3
"""SECURITY.md: a holder of the read-only key can "read outputs, feeds and checkpoints, and see status", and cannot feed, seal or drain.

A reader runs `feed` once, with TIDELOCK_HOST naming a machine, and is refused. He leaves the connection open (here a proxy does that for him). The
cluster takes him for the feed's sender: it closes the log's epoch, moves its head and its nodes to the machine that he named, and rewinds the live run."""
# Bug: 217
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.cluster(0); middle = Middle()
    for m in ("m0", "m1", "m2"):
        p = port(); middle.serve(("127.0.0.2", p), ("127.0.0.1", p))
        c.start(m, ["env", f"TIDELOCK_HOST={m}", T, "agent", *c.at, "--name", m, "--dir", c.root / m, "--listen", f"127.0.0.1:{p}", "--advertise", "127.0.0.2"])
    need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit"); time.sleep(4); before = until(c.healthy); need(before, "not healthy")
    (c.root / "readers.key").write_bytes(tl("key", "read-only", c.root / "key").stdout); head, other = before["inputs"][0]["machines"][:2]

    middle.lingers = True; os.environ["TIDELOCK_HOST"] = other
    feed = tl("feed", "--etcd", c.url, "--key", c.root / "readers.key", "dish", input=bytes(F)); print("the reader's feed:", feed.returncode, feed.stderr)
    moved = until(lambda: (s := c.healthy()) and s["inputs"][0]["machines"][0] == other and s, 15)
    print(f"head before: {head}, rewinds {before['rewinds']}; the reader named {other}; after:", moved and (moved["inputs"][0]["machines"][0], moved["rewinds"]))
    sys.exit(int(bool(moved)))
