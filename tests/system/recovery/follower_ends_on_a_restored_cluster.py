#!/usr/bin/python3
"""Promise (R5; bug 526): a client that was told of rounds which the run no longer has fails, and a follower ends when its run does.

Steps: as in 526, but an agent restarts between the snapshot and the loss. The restored cluster is healthy, and the run ends. The follower
prints nothing more, says nothing and does not end. With the argument `control` no agent restarts, and it exits 1.

Cause: client/cluster_view.cpp, take: a plan that is older (`is_later`), or no descendant and not fenced by a recovery, is neither adopted
nor taken to overrule. When etcd and all disks are restored together, no recovery ever comes."""
# Bug: 564
from support.lab import *

with Lab() as c:
    first = os.urandom(3000 * F)
    second = first[:1000 * F] + os.urandom(2000 * F)
    c.cluster(3); parts = ["etcd", *c.machines]

    def feed(data, begin, end):
        need(c("feed", "dish", "--from", begin, input=data[begin * F:end * F]).returncode == 0, "feed")

    need(c("submit", c.graph, "--machines", 3, "--rounds", 3000).returncode == 0, "submit")
    feed(first, 0, 1000); need(until(lambda: c.saved() >= 1032), "not saved"); time.sleep(2)
    for _ in range(5):  # A snapshot takes no time, and the agents must not notice this one.
        for part in parts: c.sig(part, signal.SIGSTOP)
        for part in parts: sp.run(["cp", "-a", "--sparse=always", c.root / part, c.root / f"{part}.snapshot"], check=True)
        for part in parts: c.sig(part, signal.SIGCONT)
        before = sum((c.root / f"{m}.log").read_text().count("goes on from") for m in c.machines); time.sleep(2)
        if before == sum((c.root / f"{m}.log").read_text().count("goes on from") for m in c.machines): break
        for part in parts: shutil.rmtree(c.root / f"{part}.snapshot")
        time.sleep(4)
    else: need(False, "every snapshot disturbed the cluster")

    with open(c.root / "followed", "wb") as out:
        follower = c.start("follower", [T, "read", *c.at, "out", "--follow"], stdout=out)
    feed(first, 1000, 2000)
    need(until(lambda: (c.root / "followed").stat().st_size >= 2032 * F), "not followed")
    old = (c.root / "followed").read_bytes()

    if "control" not in sys.argv: c.kill("m0"); c.start("m0"); time.sleep(1); need(until(c.healthy), "no failover")
    time.sleep(4)
    for part in parts: c.kill(part)
    time.sleep(.5)
    for part in parts: shutil.rmtree(c.root / part); (c.root / f"{part}.snapshot").rename(c.root / part)
    for part in parts: c.start(part)
    need(until(c.healthy), "the restored cluster does not go on"); feed(second, 1000, 3000)
    need(until(lambda: c.status()["state"] == "done"), "not done")
    until(lambda: follower.poll() is not None, 40)
    got, now = (c.root / "followed").read_bytes(), c("read", "out").stdout
    print(f"follower: exit {follower.returncode}, {len(got) // F} rounds;", (c.root / "follower.log").read_text().strip())
    print("only the first history:", got == old, "; only the second:", now.startswith(got))
    sys.exit(0 if follower.returncode is not None and (got == old or now.startswith(got)) else 1)
