#!/usr/bin/env python3
"""Acknowledgements go on while the graph is stalled, as long as the disks have room (promise 5, INTERFACE.md).

A run of 5,000 rounds has two feeds of 20 MB each, and a `--retain` that is far longer than the run. They are fed one after the other. The first stops
at 8 MiB, for ever, with "the disks are nearly full", although they are all but empty and the whole run needs 60 MB. With `no-retain` it is taken at once.

coordinator/runs/feed_limits.cpp reserves room for the whole retention of every output, however few rounds are to come and however small the disk is."""
# Bug: 301
# Cases: no-retain
import sys
sys.dont_write_bytecode = True
from support.lab import *

B, N = 4096, 5000; data = os.urandom(N * B)
with Lab() as c:
    c.graph.write_text(GRAPH.replace(f"frame = {F}", f"frame = {B}") + '[[node]]\nname = "other"\nstage = "input"\n[[link]]\nfrom = "other"\nto = "sum"\n')
    free = shutil.disk_usage(c.root).free; need(free > 1 << 30, "room")
    retain = [] if sys.argv[1:] == ["no-retain"] else ["--retain", 2 * free // B]
    c.cluster(3); need(c("submit", c.graph, "--machines", 3, "--rounds", N, *retain).returncode == 0, "submit")
    need(until(c.healthy, 60), "not healthy"); time.sleep(1)
    r = c("feed", "dish", input=data, timeout=40)
    print(f"{retain}, {free >> 20} MiB free; feed: rc={r.returncode}", r.stdout.split()[-2:], "of", N, said(r), (c.status() or {}).get("problems"))
    sys.exit(int(r.returncode != 0))
