#!/usr/bin/env python3
"""`peak` covers the whole run, and `status` works with `--dir` after the cluster has stopped (R7, T3); "only a power cut in that moment, together with the loss of etcd,
can lower them" (docs/promises.md).

As 312, but for the links' peaks. `run` is interrupted, started again and fed. It is killed, and one machine's folder is lost. The stopped folder's status has an old peak
for the links that its nodes write. With `whole`, no folder is lost, and it holds.

The plan takes peaks only when a writer moves or the run ends (coordinator/runs/run_steering.cpp), so the others are only in that machine's counters, and in etcd."""
# Bug: 705
import sys
sys.dont_write_bytecode = True
from support.lab import *

def peaks(x): return [link["peak"] for link in x["links"]]
with Lab() as c:
    run = c.run("--machines", 3, "--rounds", 10**9); time.sleep(2); run.send_signal(signal.SIGINT); run.wait(60)
    run = c.run("--machines", 3, "--rounds", 10**9); need(first := until(c.healthy, 60), "not healthy"); time.sleep(4)
    feed(c, os.urandom(4000 * F), 0); need(until(lambda: c.saved() >= 4000, 60), "not saved")
    need((before := until(c.healthy)) and peaks(before) > peaks(first), "the peak did not rise"); time.sleep(2)
    run.kill(); run.wait(60)
    need(until(lambda: not any(Path(f"/proc/{m['pid']}/cwd").exists() for m in before["machines"])), "agents are left"); time.sleep(1)
    if sys.argv[1:] != ["whole"]: shutil.rmtree(c.dir / before["nodes"][0]["machine"])
    need(after := c.status(), "no status"); print("peaks:", peaks(before), "and then", peaks(after))
    sys.exit(int(any(late < early for early, late in zip(peaks(before), peaks(after)))))
