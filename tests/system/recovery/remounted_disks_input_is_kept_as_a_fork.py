#!/usr/bin/env python3
"""docs/promises.md: input that only a disk which was left out has is kept as a fork, and never takes the place of what was acknowledged.

The power fails while a last batch has reached only the feed's head, and so is not acknowledged. The head boots without its disk mounted, so with an empty folder. The other
two end the feed rightly, and it goes on. Later the disk is mounted again. With `delete` the run had been deleted meanwhile, and used to come back under its own name, with
that batch in place of the acknowledged rounds. With `mounted` there is no fork at all."""
# Bug: 812
# Cases: delete, mounted
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, case = 3000, sys.argv[1:]; data = os.urandom(3 * N * F)
with Lab() as c:
    c.cluster(3); need(c("submit", c.graph, "--machines", 3).returncode == 0, "submit")
    sender = c.start("feed", [T, "feed", *c.at, "dish"], stdin=sp.PIPE); sender.stdin.write(data[:N * F]); sender.stdin.flush()
    need(x := until(lambda: c.saved() >= N and c.healthy(), 60), "not saved"); time.sleep(2); head, *others = c.status()["inputs"][0]["machines"]
    c.kill("etcd"); power_off(c, others)
    sender.stdin.write(batch := os.urandom(100 * F)); sender.stdin.flush(); time.sleep(.5); power_off(c)  # the last batch reaches only the head
    need(f"acked {N + 100}" not in (c.root / "feed.log").read_text(), "acknowledged")
    if "mounted" not in case: (c.root / head).rename(c.root / "unmounted")
    for name in ["etcd", *c.machines]: c.start(name)
    need(x := until(c.healthy, 60), "not healthy"); at = x["inputs"][0]["acked"]; print("the feed reopens at", at)
    data = (data[:N * F] + batch)[:at * F] + data[at * F:]  # A seal that hears the head's disk may keep the batch.
    feed(c, data[at * F:], at); need(until(lambda: c.saved() >= 3 * N, 60), "not saved")
    if "delete" in case: need(c("stop").returncode == 0, "stop"); time.sleep(2); r = c("delete", "--run", "g"); need(r.returncode == 0, r.stderr)
    before = runs(c); need(before is not None, "runs"); c.kill(head)
    if "mounted" not in case: shutil.rmtree(c.root / head); (c.root / "unmounted").rename(c.root / head)
    c.start(head); until(lambda: runs(c) not in (None, before), 15); time.sleep(2)
    print("runs:", before, "->", runs(c), (c.status() or {}).get("problems"))
    new = set(until(lambda: (x := runs(c)) is not None and [x])[0]) - set(before)
    is_intact = "delete" in case or c("read", "--feed", "dish", "--run", "g").stdout == data
    sys.exit(int(not is_intact or any("mounted" in case or not name.startswith("g-fork-") for name in new)))
