#!/usr/bin/python3
"""A new run whose receivers would first log three days of flags is refused, by `submit` and by `run`. One that began
just under an hour ago is taken, and can be resumed once it is older."""
# Bug: 1362
import time

from support.lab import Lab, ok, said, tl

HOUR = 3600

with Lab() as c:
    def write_graph(age_s):
        start = int(time.time()) - age_s
        c.graph.write_bytes(ok(tl(
            "correlator", "--start", time.strftime("%FT%T", time.gmtime(start)), "--inputs", 2, "--bandwidth", 64000,
            "--channels", 8, "--integration", 128,
            "--source", "tidelock receive --listen 127.0.0.1:{7148+input} --station {antenna}")))
        return start

    c.cluster(3)
    write_graph(72 * HOUR)
    for done in c("submit", c.graph, "--machines", 3), tl("run", c.graph, "--dir", c.root / "folder"):
        assert done.returncode == 2 and "later --start" in said(done), said(done)
    start = write_graph(HOUR - 15)
    ok(c("submit", c.graph, "--machines", 3))
    ok(c("stop"))
    time.sleep(max(0, start + HOUR + 1 - time.time()))
    ok(c("submit", c.graph, "--machines", 3))
    assert c("submit", c.graph, "--name", "another").returncode == 2
