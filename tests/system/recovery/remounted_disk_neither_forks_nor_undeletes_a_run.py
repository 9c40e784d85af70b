#!/usr/bin/env python3
"""docs/runs.md: deleted runs stay deleted, and `delete` frees the room "also on a machine that was away". An old disk costs only time.

The power fails while a last batch has reached only the feed's head, and so is not acknowledged. The head boots without its disk mounted, so with an empty folder. The other
two end the feed rightly, and it goes on. Later the disk is mounted again. The run is forked, and status is never clean until an operator deletes a version. With `delete` the
run had been deleted meanwhile, and comes back under its name, with input that was never acknowledged in place of what was. With `mounted` the promises hold.

note_disks_heard (coordinator/logs/log_steering.cpp) now notes a member that answered with another disk. Its own disk was never heard, so that it has more than the others shows
nothing, yet belies (cluster/versions.cpp) takes it for proof that those were a backup."""
# Bug: 812
# Open: by timing
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, case = 3000, sys.argv[1:]; data = os.urandom(3 * N * F)
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    sender = c.start("feed", [T, "feed", *c.at, "dish"], stdin=sp.PIPE); sender.stdin.write(data[:N * F]); sender.stdin.flush()
    need(x := until(lambda: c.saved() >= N and c.healthy(), 60), "not saved"); time.sleep(2); head, *others = c.status()["inputs"][0]["machines"]
    c.kill("etcd"); power_off(c, others)
    sender.stdin.write(os.urandom(100 * F)); sender.stdin.flush(); time.sleep(.5); power_off(c)  # the last batch reaches only the head
    need(f"acked {N + 100}" not in (c.root / "feed.log").read_text(), "acknowledged")
    if "mounted" not in case: (c.root / head).rename(c.root / "unmounted")
    for name in ["etcd", *c.machines]: c.start(name)
    need(x := until(c.healthy, 60), "not healthy"); at = x["inputs"][0]["acked"]; print("the feed reopens at", at)
    feed(c, data[at * F:], at); need(until(lambda: c.saved() >= 3 * N, 60), "not saved")
    if "delete" in case: need(c("stop").returncode == 0, "stop"); time.sleep(2); r = c("delete", "--run", "g"); need(r.returncode == 0, r.stderr)
    before = runs(c); need(before is not None, "runs"); c.kill(head)
    if "mounted" not in case: shutil.rmtree(c.root / head); (c.root / "unmounted").rename(c.root / head)
    c.start(head); changed = until(lambda: runs(c) not in (None, before), 15); time.sleep(2)
    print("runs:", before, "->", runs(c), (c.status() or {}).get("problems"))
    for name in set(runs(c) or []) - set(before):
        r = c("read", "--feed", "dish", "--run", name, timeout=15); print(f"read of {name}: rc={r.returncode}, {len(r.stdout) // F} rounds; the acknowledged bytes: {data.startswith(r.stdout)}")
    sys.exit(int(bool(changed)))
