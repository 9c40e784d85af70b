#!/usr/bin/python3
"""A wrong answer and a loss. C11, S4, and docs/python.md: `connect(dir)` is one cluster.

Two nights each have a folder `cluster`. A script or a notebook connects to the first by that relative name, and later changes its working folder to the other
night's. The same object now reads the other night's frames, and its `delete` deletes the other night's run. With CONTROL=1 the name is absolute.

Cause: Cluster.__init__ (python/tidelock/cluster.py) kept `dir`, `key` and etcd's files as they were given, and each call resolved them anew. Only LocalCluster makes its path absolute."""
# Bug: 783
import sys
sys.dont_write_bytecode = True
from support.lab import *
sys.path.insert(0, str(Path(T).parent / "python"))
try: import tidelock; tidelock.connect
except (ImportError, AttributeError): sys.exit(77)

with Lab() as c:
    for value, night in enumerate(("monday", "tuesday"), 1):
        (c.root / night).mkdir()
        with tidelock.LocalCluster(c.root / night / "cluster") as cluster:
            cluster.submit(c.graph, rounds=100); cluster.feed("dish", bytes([value]) * 100 * F); cluster.wait(60)
    os.chdir(c.root / "monday"); monday = tidelock.connect(os.path.abspath("cluster") if "CONTROL" in os.environ else "cluster")
    before = monday.read("dish", feed=True).tobytes(); need(before == b"\1" * 100 * F, "read")
    os.chdir(c.root / "tuesday"); is_same = monday.read("dish", feed=True).tobytes() == before
    monday.delete("g"); os.chdir("/")
    left = {night: [run["name"] for run in tidelock.connect(c.root / night / "cluster").runs()] for night in ("monday", "tuesday")}
    print(f"monday's cluster reads {'the same' if is_same else 'other'} frames; after its run was deleted there are {left}")
    sys.exit(int(not is_same or left != {"monday": [], "tuesday": ["g"]}))
