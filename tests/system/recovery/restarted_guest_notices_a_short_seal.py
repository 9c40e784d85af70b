#!/usr/bin/env python3
"""A guest fails if its host has less input than it has read, and no audit calls a deterministic run `different`.

A recording acknowledges 2,000 rounds, and its guest saves their output. After a power cut only one of the feed's
machines returns, with an old disk, so `seal --accept-loss` ends the feed at round 1,000. The sender has other bytes for
ten rounds, as a receiver has flags, and sends the rest again.

Right: the guest fails, and says that its host may have other input; or the seal keeps those rounds from being fed anew.
Seen: it goes on from a checkpoint of the old input, or fails as "not deterministic", and its audit says `different`.
In the case `again` the feed has been sealed like that before, so that the seal does not go by what the guest has read.
With --control the sender has the same bytes."""
# Bug: 1943
# Cases: again
import signal
import subprocess
import sys
import time

from support.lab import T, copy, need, power_off, runs, said, status, until
from support.lab.guests import FRAME, GuestLab, frames, two_paths

CONTROL = "--control" in sys.argv


def graph_on(machine):
    return two_paths(64).replace('stage = "mix"', f'stage = "mix", machine = "{machine}"')


def send(c, first, end):
    c.procs["sender"].stdin.write(frames(first, end))
    c.procs["sender"].stdin.flush()
    need(until(lambda: f"acked {end}" in (c.root / "sender.log").read_text()), "not acknowledged")
    need(until(lambda: (c.root / "reader.log").stat().st_size >= end * FRAME), "not saved")
    time.sleep(2)  # Until every member has them.


with GuestLab() as c:
    c.cluster(4)
    c.record("--rate", "max", "--machines", 4)
    if "again" in sys.argv:
        c.feed_to(10)
        away = until(c.healthy, 60)["inputs"][0]["machines"]
        power_off(c, away)
        c.start(away.pop())
        need(until(lambda: c("seal", "dish", "--accept-loss", "--run", "sky").returncode == 0, 60), "the first seal")
        for name in away:
            c.start(name)
        need(until(lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 3, 60), "no third member")
    spare, = set(c.machines) - set(until(c.healthy, 60)["inputs"][0]["machines"])
    c.must("submit", c.file("core", graph_on(spare)), "--feeds-of", "sky", "--checkpoint-every", 100)
    c.start("sender", [T, "feed", *c.at, "--run", "sky", "dish"], stdin=subprocess.PIPE)
    c.start("reader", [T, "read", *c.at, "--run", "core", "out", "--follow"], stderr=subprocess.DEVNULL)
    send(c, 0, 1000)
    need(until(c.healthy, 60), "not healthy")
    members = status(c, "sky")["inputs"][0]["machines"]
    witness, = set(c.machines) - set(members)
    need(witness in status(c, "core")["outputs"][0]["machines"], "the output lies with the feed")
    c.sig("etcd", signal.SIGSTOP)  # So that it has no note of the last rounds.
    for name in members:
        copy(c.root / name, c.root / f"{name}.old")
    send(c, 1000, 2000)
    power_off(c)
    for name in members:
        copy(c.root / f"{name}.old", c.root / name)
    for path in c.root.glob("m?/runs/*/checkpoints/*"):  # No node may start beyond the feed's end.
        path.unlink()
    for name in "etcd", witness, members[0]:
        c.start(name)
    c.agent("new")
    need(until(lambda: (x := status(c, "core")) and sum(each["up"] for each in x["machines"]) == 3, 60), "not up")
    need(until(lambda: c("seal", "dish", "--accept-loss", "--run", "sky").returncode == 0, 60), "seal")
    if until(lambda: status(c, "sky"))["inputs"][0]["acked"] == 2000:
        need("again" not in sys.argv, "the feed was not cut short")
        print("the seal has kept those rounds")
        sys.exit(0)
    again = (frames(1000, 1010) if CONTROL else bytes(10 * FRAME)) + frames(1010, 3000)
    fed = c("feed", "dish", "--run", "sky", "--from", 1000, input=again)
    read = c("read", "out", "--run", "core", "--follow", "--to", 3000, timeout=30)
    audit = c("audit", "--run", "core", "--to", 2000, timeout=120)
    print("feed:", fed.returncode, "runs:", runs(c), f"the guest has {len(read.stdout) // FRAME} rounds;", said(read))
    print("audit:", audit.stdout.decode() or said(audit))
    sys.exit(int(audit.stdout.startswith(b"different") or not CONTROL and "may have other input" not in said(read)))
