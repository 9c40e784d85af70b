#!/usr/bin/python3
"""Promise (R5, promise 4): a client is never given rounds of two versions of a run.

Steps: a `run --dir` folder is backed up at round 1000, and the run goes on to round 2000, followed by `read --follow --dir`.
The run is killed, the folder is put back from the backup, and the run is resumed and fed other samples from round 1000 on.
The follower, which had said that it waits, goes on at round 2000 of the new history, and exits 0. What it has printed is
the output of neither history. With the argument `same`, the same samples are fed again, and all is well.

Cause: ClusterReader::open (linux/cluster/cluster_reader.cpp) makes a new ClientSession whenever the folder's cluster stops or
starts, and keeps only the run's id and the next round. The plan that the client had been told, by which
ClusterView::has_all_told would notice the other history, goes with the old session."""
# Bug: 520
from support.lab import *

SAME = "same" in sys.argv
with Lab() as c:
    first, second = os.urandom(3000 * F), os.urandom(3000 * F)
    second = first if SAME else first[:1000 * F] + second[1000 * F:]

    def feed(data, begin, end):
        need(c("feed", "dish", "--from", begin, input=data[begin * F:end * F]).returncode == 0, "feed")

    def interrupt():
        c.sig("run", signal.SIGTERM); c.procs["run"].wait(30)

    c.run("--rounds", 3000); feed(first, 0, 1000); need(until(lambda: c.saved() >= 1000), "not saved"); interrupt()
    shutil.copytree(c.dir, c.root / "backup", symlinks=True)

    c.run("--rounds", 3000)
    with open(c.root / "followed", "wb") as out:
        follower = c.start("follower", [T, "read", *c.at, "out", "--follow"], stdout=out)
    feed(first, 1000, 2000)
    need(until(lambda: (c.root / "followed").stat().st_size >= 2000 * F), "not followed"); interrupt()
    need(until(lambda: b"waiting at round" in (c.root / "follower.log").read_bytes()), "the follower does not wait")

    c.sig("follower", signal.SIGSTOP)  # Only so that it does not look in the instant between the two renames.
    c.dir.rename(c.root / "lost"); (c.root / "backup").rename(c.dir)
    c.sig("follower", signal.SIGCONT)
    c.run("--rounds", 3000); feed(second, 1000, 3000); c.procs["run"].wait(60)
    need(until(lambda: follower.poll() is not None, 60), "the follower does not end")

    got, now = (c.root / "followed").read_bytes(), c("read", "out").stdout
    before = tl("read", "--dir", c.root / "lost", "out").stdout
    print(f"follower: exit {follower.returncode}, {len(got) // F} rounds;", (c.root / "follower.log").read_text().strip())
    print("a prefix of the first history:", before.startswith(got), "; of the second:", now.startswith(got))
    sys.exit(0 if before.startswith(got) or now.startswith(got) else 1)
