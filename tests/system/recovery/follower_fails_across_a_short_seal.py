#!/usr/bin/python3
"""Promise (R5, promise 4): a client that was told of rounds which could not be found fails, and is never given rounds of two versions.

Steps: of three machines one is off. While etcd is down the other two acknowledge rounds 1000 to 2999, and a `read --follow` prints
their output. Then both are lost. With etcd, the third and a new one, `seal --accept-loss` reopens the feed at round 1000, and it is
fed other samples. The follower goes on at round 3032 of the new history, and exits 0. With the argument `same`, the same
samples are fed again, and all is well.

Cause: as in 526. client/cluster_view.cpp, has_all_told, takes any descendant of the client's plan without a look at `told_`."""
# Bug: 527
from support.lab import *

with Lab() as c:
    first = os.urandom(4000 * F)
    second = first if "same" in sys.argv else first[:1000 * F] + os.urandom(3000 * F)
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

    c.kill("m0"); c.kill("m1"); c.start("etcd"); c.agent("m2"); c.agent("m3")
    need(until(lambda: (s := c.status()) and any("feed dish is closed" in p for p in s["problems"])), "the feed is not closed")
    sealed = c("seal", "dish", "--accept-loss"); need(b"from round 1000" in sealed.stdout, sealed)
    need(c("feed", "dish", "--from", 1000, input=second[1000 * F:]).returncode == 0, "feed")
    need(until(lambda: c.status()["state"] == "done"), "not done")
    until(lambda: follower.poll() is not None, 20)
    got, now = followed.read_bytes(), c("read", "out").stdout
    print(f"follower: exit {follower.returncode}, {len(got) // F} rounds;", (c.root / "follower.log").read_text().strip())
    print("only the first history:", got == old, "; only the second:", now.startswith(got))
    sys.exit(0 if got == old or now.startswith(got) else 1)
