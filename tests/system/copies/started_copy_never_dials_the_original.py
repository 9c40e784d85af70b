#!/usr/bin/env python3
"""Nothing that is done to a copy of a folder reaches the original's agents, which have the same key: not a client that starts together with
`run`, not one whose machines the copy lacks, not after the copy's etcd has been rebuilt from its disks, and not through a copy made of links."""
# Bug: 233
# Cases: no-etcd, links
import sys
sys.dont_write_bytecode = True
from support.lab import *

N = 1000; sky = os.urandom(2 * N * F); case = sys.argv[1] if sys.argv[1:] else ""
with Lab() as c:
    c.run("--machines", 3); c("feed", "dish", input=sky[:N * F]); need(until(lambda: c.saved() >= N and c.healthy(), 60), "not saved")
    copy = c.root / "copy"
    sp.run(["cp", "-al" if case == "links" else "-a", c.dir, copy], stderr=sp.DEVNULL)
    (c.root / "zeros").write_bytes(bytes(10 * F))
    if case != "links":
        shutil.rmtree(copy / "m2")
        if case == "no-etcd": shutil.rmtree(copy / "etcd")
        c.start("copy", [T, "run", c.graph, "--dir", copy, "--machines", 2])
    # It is there before the copy's etcd is.
    feed = c.start("feed", [T, "feed", "--dir", copy, "dish", "--from", N], stdin=open(c.root / "zeros"))
    until(lambda: feed.poll() is not None, 20); print("feed --dir copy: exit", feed.poll(), (c.root / "feed.log").read_text())
    theirs = {m["address"] for m in c.status()["machines"]}
    r = tl("status", "--dir", copy, "--json"); named = {m["address"] for m in json.loads(r.stdout)["machines"]} if r.returncode == 0 else set()
    dials = theirs & named if case != "links" else set(); print("the original's addresses in the copy's map:", dials)
    r = c("feed", "dish", "--from", N, input=sky[N * F:]); print(f"the antenna's own frames, to the original: exit {r.returncode}:", r.stderr.decode().strip())
    sys.exit(int(bool(dials) or c("read", "--feed", "dish").stdout != sky))
