#!/usr/bin/python3
"""Every machine's disk forgets what it had not synced, again and again, in the middle of a feed whose loudness changes.
All that was acknowledged is read back before anything is sent again, though a byte of a shard has been damaged too."""
import os
import random
import subprocess
import sys
import threading
from contextlib import ExitStack, suppress

from support.lab import Lab, T, feed, flip, log_files, need, ok, power_off, until
from support.program import ROOT

sys.path.insert(0, str(ROOT / "checker"))
from disks import Disk  # noqa: E402

if os.geteuid() != 0 or not os.access("/dev/loop-control", os.W_OK):
    print("this needs root, and loop devices")
    sys.exit(77)
if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})

FRAME, STRETCH, CUTS, STEP = 1024, 1000, 3, 12000  # A packed shard is smaller than a sector.
rng = random.Random(2)
LEVELS = [bytes((value >> 8 - bits) - (1 << bits - 1) & 255 for value in range(256)) for bits in (1, 2, 3, 4, 5)]
STRETCHES = range((CUTS + 1) * STEP // STRETCH)
data = b"".join(rng.randbytes(STRETCH * FRAME).translate(LEVELS[i % len(LEVELS)]) for i in STRETCHES)


def send(pipe, first):
    with suppress(BrokenPipeError):
        for at in range(first * FRAME, (first + STEP) * FRAME, 50 * FRAME):
            pipe.write(data[at:at + 50 * FRAME])


def start_all(c):
    for name in c.machines:
        c.start(name, [T, "agent", *c.at, "--name", name, "--dir", disks[name].folder, "--listen", "127.0.0.1:0"])


with Lab() as c, ExitStack() as mounted:
    c.graph.write_text(c.graph.read_text().replace("frame = 256", f"frame = {FRAME}"))
    c.cluster(0)
    c.machines = [f"m{i}" for i in range(5)]
    disks = {name: Disk(c.root / name, "ext4", 1) for name in c.machines}
    for disk in disks.values():
        mounted.callback(disk.unmount)
    mounted.callback(power_off, c)
    start_all(c)
    ok(c("submit", c.graph, "--machines", 5, "--rounds", len(data) // FRAME, "--rate", "max"))

    acked = 0
    for cut in range(CUTS):
        need(until(lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 5, 90), "the feed is not coded")
        first = acked
        sender = c.start("feed", [T, "feed", *c.at, "dish", "--from", first],
                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        threading.Thread(target=send, args=(sender.stdin, first), daemon=True).start()
        while acked < first + STEP // 4:
            acked = int(sender.stdout.readline().split()[-1])
        for disk in disks.values():
            disk.cut_power()
        power_off(c, ["feed", *c.machines])
        acked = int([acked, *sender.stdout.read().split()][-1])
        for disk in disks.values():
            disk.restore_power()
        packed = [[file for file in log_files(disk.folder) if ".s" in file.name and file.stat().st_size > 0]
                  for disk in disks.values()]
        packed = [files[-1] for files in packed if files]
        assert len(packed) >= 4, "a quorum does not have packed shards"  # The slowest may have none.
        flip(packed[cut], packed[cut].stat().st_size // 2)
        start_all(c)
        kept = c("read", "--feed", "dish", "--follow", "--to", acked, timeout=90)
        assert kept.stdout == data[:acked * FRAME], (cut, len(kept.stdout) // FRAME, acked, kept.stderr)

    assert feed(c, data[acked * FRAME:], acked) == len(data) // FRAME
    assert c("read", "--feed", "dish").stdout == data, "the feed has changed"
    assert until(lambda: c.saved() == len(data) // FRAME, 60), c.status()
    assert ok(c("audit", timeout=90)).startswith(b"identical")
