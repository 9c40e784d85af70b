#!/usr/bin/python3
"""Promise (R5, promise 4): a client is never given rounds of two versions of a run.

Steps: etcd and the three disks are snapshotted at round 1000 of a live run. It goes on to round 2000, with a `read --follow` on an
astronomer's machine. The cluster is put back to the snapshots, and fed other samples from round 1000 on. The follower goes on at
round 2032 of the new history, and exits 0. What it has printed is the output of neither history. With the argument `same`, the
same samples are fed again, and all is well.

Cause: client/cluster_view.cpp, has_all_told: the restored cluster's next plan descends from the one that the client has, since
no plan changed between the snapshot and the loss, and so it is taken without a look at `told_`. It says that the output's and the
feed's epochs ended 1000 rounds before what the client was given from them."""
# Bug: 526
from support.lab import *

with Lab() as c:
    first = os.urandom(3000 * F)
    second = first if "same" in sys.argv else first[:1000 * F] + os.urandom(2000 * F)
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

    for part in parts: c.kill(part)
    time.sleep(.5)
    for part in parts: shutil.rmtree(c.root / part); (c.root / f"{part}.snapshot").rename(c.root / part)
    for part in parts: c.start(part)
    need(until(c.healthy), "the restored cluster does not go on"); feed(second, 1000, 3000)
    need(until(lambda: c.status()["state"] == "done"), "not done")
    until(lambda: follower.poll() is not None, 20)
    got, now = (c.root / "followed").read_bytes(), c("read", "out").stdout
    print(f"follower: exit {follower.returncode}, {len(got) // F} rounds;", (c.root / "follower.log").read_text().strip())
    print("only the first history:", got == old, "; only the second:", now.startswith(got))
    sys.exit(0 if got == old or now.startswith(got) else 1)
