#!/usr/bin/env python3
"""Promise (runs.md, E3, R7): `stop` ends a run, which stays stopped until it is submitted again; `runs` and `status` of a stopped folder are true.

Steps: a stopped run is resumed by `run --retain 10` (a slip), and Ctrl-C follows at once. `runs --dir` calls the run stopped, and
`stop --dir` exits 0. The next command that starts the folder's cluster, here `audit`, finds the run under way with that
retention: its sources start, it goes on, and its saved rounds are deleted."""
# Bug: 530
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    c.run("--synthetic", 1); need(until(lambda: c.saved() >= 3000), "not saved")
    need(c("stop").returncode == 0 and c.procs["run"].wait(30) == 0, "stop")
    saved = c("read", "out").stdout; shutil.copytree(c.dir, c.root / "before", symlinks=True)
    run = c.run("--synthetic", 1, "--retain", 10, wait=False)
    children = Path(f"/proc/{run.pid}/task/{run.pid}/children")
    while len(children.read_text().split()) < 2: time.sleep(.0005)  # etcd, and then an agent.
    run.send_signal(signal.SIGINT); run.wait(30); time.sleep(.5)
    for machine in ("m0", "m1", "m2"):  # However late that was, no machine had heard.
        shutil.rmtree(c.dir / machine); shutil.copytree(c.root / "before" / machine, c.dir / machine)
    is_true = b"stopped" not in c("runs").stdout
    print("runs:", c("runs").stdout.decode().strip()); stop = c("stop"); print("stop exits", stop.returncode)
    before = c("read", "out"); need(before.returncode == 0 and before.stdout.startswith(saved), "trimmed before the stop had returned")
    for _ in range(2): print("audit:", c("audit").stdout.decode().splitlines())
    after = c("read", "out"); listed = c("runs").stdout.decode().strip()
    print("runs:", listed, "\nread:", after.returncode, after.stderr.decode())
    sys.exit(0 if is_true and "stopped" in listed and after.stdout == before.stdout else 1)
