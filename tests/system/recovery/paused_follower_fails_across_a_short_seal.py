#!/usr/bin/python3
"""Promise (R5, promise 4): a client is never given rounds of two versions of a run.

Steps: as in 527, but the follower is paused (or cut off, or blocked on its pipe) from the loss of the two machines until the feed has been
sealed short. It goes on at round 3032 of the new history, and exits 0. With the argument `awake` it is not paused, and exits 1.

Cause: client/cluster_view.cpp, ends_reach_told, looks only at `told_under_plan_`, which is raised only when etcd shows the client's plan.
All that was read during an outage of etcd, however long, or in the last two seconds, is never compared with the seal."""
# Bug: 560
from support.lab import *

with Lab() as c:
    first = os.urandom(4000 * F)
    second = first[:1000 * F] + os.urandom(3000 * F)
    c.cluster(3); followed = c.root / "followed"
    need(c("submit", c.graph, "--machines", 3, "--rounds", 4000, "--rate", "max").returncode == 0, "submit")
    need(c("feed", "dish", input=first[:1000 * F]).returncode == 0 and until(lambda: c.saved() >= 1032), "feed")
    need(until(c.healthy), "not healthy"); time.sleep(1); c.kill("m2")
    need(until(lambda: (s := c.status()) and all(l["open"] and "m2" not in l["machines"] for l in s["inputs"] + s["outputs"])), "no failover")
    with open(followed, "wb") as out: follower = c.start("follower", [T, "read", *c.at, "out", "--follow"], stdout=out)
    feed = c.start("feed", [T, "feed", *c.at, "dish", "--from", 999], stdin=sp.PIPE)
    feed.stdin.write(first[999 * F:1000 * F]); feed.stdin.flush()
    need(until(lambda: b"acked" in (c.root / "feed.log").read_bytes() and followed.stat().st_size >= 1032 * F), "not connected")
    time.sleep(2); c.kill("etcd")
    feed.stdin.write(first[1000 * F:3000 * F]); feed.stdin.close()
    need(until(lambda: followed.stat().st_size >= 3032 * F), "not followed"); old = followed.read_bytes()

    if "awake" not in sys.argv: c.sig("follower", signal.SIGSTOP)
    c.kill("m0"); c.kill("m1"); c.start("etcd"); c.agent("m2"); c.agent("m3")
    need(until(lambda: (s := c.status()) and any("feed dish is closed" in p for p in s["problems"])), "the feed is not closed")
    sealed = c("seal", "dish", "--accept-loss"); need(b"from round 1000" in sealed.stdout, sealed)
    need(c("feed", "dish", "--from", 1000, input=second[1000 * F:]).returncode == 0, "feed")
    need(until(lambda: c.status()["state"] == "done"), "not done")
    c.sig("follower", signal.SIGCONT)
    until(lambda: follower.poll() is not None, 20)
    got, now = followed.read_bytes(), c("read", "out").stdout
    print(f"follower: exit {follower.returncode}, {len(got) // F} rounds;", (c.root / "follower.log").read_text().strip())
    print("only the first history:", got == old, "; only the second:", now.startswith(got))
    sys.exit(0 if got == old or now.startswith(got) else 1)
