#!/usr/bin/env python3
"""A hang. docs/python.md: a LocalCluster runs "until close()", and "A folder can be read after its cluster has gone" (C11, R7, P13).

A script opens a LocalCluster, makes a multiprocessing.Pool for its analysis (which forks, by default), runs an observation, and closes the cluster.
Then cluster.read() never returns, and nor does `tidelock read --dir`; `status` exits 1, and the folder cannot be started again. So it stays for as long
as any worker lives. With POOL=0 all is well."""
# Bug: 506
import multiprocessing, sys
sys.dont_write_bytecode = True
from support.lab import *

sys.path.insert(0, str(Path(T).parent / "python"))
try: import tidelock
except ImportError as error: need(False, error)

with Lab() as c:
    with tidelock.LocalCluster(c.root / "night") as cluster:
        pool = multiprocessing.get_context("fork").Pool(1) if os.environ.get("POOL") != "0" else None
        cluster.submit(c.graph, rounds=100, synthetic=1); cluster.wait(60)
    rows = []
    threading.Thread(target=lambda: rows.extend(cluster.read("out")), daemon=True).start()
    done = tl("read", "--dir", c.root / "night", "out", timeout=30); got = until(lambda: len(rows), 5)
    print(f"after close(): read() gave {got} rows; `tidelock read` ended with {done.returncode} and {len(done.stdout) // F} rounds")
    if pool: pool.terminate(); pool.join(); until(lambda: rows, 10)
    sys.exit(int(got != 100 or done.returncode != 0))
