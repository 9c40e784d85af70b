#!/usr/bin/python3
"""Promise (R5, promise 4): a client is never given rounds of two versions of a run.

Steps: a live `run --dir` folder is snapshotted at round 1000. A `read --follow --dir` prints up to round 2032, idles for 5 s, and is then
paused (or blocked on its pipe). The folder is put back to the snapshot, fed other samples, and the run ends. The follower goes on at round
2032 of the new history from the stopped folder, and exits 0. With the argument `mid` it wakes while the run is still live, and exits 1.

Cause: linux/cluster/cluster_reader.cpp, check_history: the live view's plan "may lag", so common_input_told ignores every ordinary seal,
also the one that ended the client's epoch at round 1000. The view's `told_under_plan_`, which would show it, is thrown away by open()."""
# Bug: 561
from support.lab import *

with Lab() as c:
    first, second = os.urandom(3000 * F), os.urandom(3000 * F)
    second = first[:1000 * F] + second[1000 * F:]

    def feed(data, begin, end):
        need(c("feed", "dish", "--from", begin, input=data[begin * F:end * F]).returncode == 0, "feed")

    def interrupt():
        c.sig("run", signal.SIGTERM); c.procs["run"].wait(30)

    def family(pid):
        kids=[int(k) for t in Path(f"/proc/{pid}/task").iterdir() for k in (t/"children").read_text().split()]
        return [pid]+[x for k in kids for x in family(k)]
    c.run("--rounds", 3000); feed(first, 0, 1000); need(until(lambda: c.saved() >= 1000), "not saved"); time.sleep(2)
    def snapshot():  # It takes no time, as with LVM or ZFS.
        pids = family(c.procs["run"].pid)
        for pid in pids: os.kill(pid, signal.SIGSTOP)
        sp.run(["cp", "-a", "--sparse=always", c.dir, c.root / "backup"], check=True)
        for pid in pids: os.kill(pid, signal.SIGCONT)

    snapshot()
    with open(c.root / "followed", "wb") as out:
        follower = c.start("follower", [T, "read", *c.at, "out", "--follow"], stdout=out)
    feed(first, 1000, 2000)
    need(until(lambda: (c.root / "followed").stat().st_size >= 2000 * F), "not followed"); time.sleep(5)
    c.sig("follower", signal.SIGSTOP); interrupt()
    c.dir.rename(c.root / "lost"); (c.root / "backup").rename(c.dir)
    c.run("--rounds", 3000)
    if "mid" in sys.argv: feed(second,1000,2500); c.sig("follower", signal.SIGCONT); time.sleep(6); feed(second,2500,3000)
    else: feed(second, 1000, 3000)
    c.procs["run"].wait(60); c.sig("follower", signal.SIGCONT)
    need(until(lambda: follower.poll() is not None, 60), "the follower does not end")

    got, now = (c.root / "followed").read_bytes(), c("read", "out").stdout
    before = tl("read", "--dir", c.root / "lost", "out").stdout
    print(f"follower: exit {follower.returncode}, {len(got) // F} rounds;", (c.root / "follower.log").read_text().strip())
    print("a prefix of the first history:", before.startswith(got), "; of the second:", now.startswith(got))
    sys.exit(0 if before.startswith(got) or now.startswith(got) else 1)
