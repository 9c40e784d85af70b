#!/usr/bin/python3
"""A feed of samples takes less room than its shards would, in its log and in an archive. It comes back whole after all
machines were killed in the middle of it, with one disk emptied and another's files damaged, and audits as identical."""
import random
import shutil
import subprocess
import threading

from support.lab import Lab, T, bytes_in, feed, flip, log_files, need, ok, power_off, tl, until

FRAME, HALF = 4096, 2000
rng = random.Random(1)


def stretch(bits):
    levels = bytes((value >> 8 - bits) - (1 << bits - 1) & 255 for value in range(256)) if bits else b"\x80" * 256
    return rng.randbytes(200 * FRAME).translate(levels)


data = b"".join(map(stretch, [0, 1, 2, 2, 4, 5, 5, 5, 0, 2, 2, 5, 5, 0, 0, 4, 4, 5, 8, 2]))


def send(pipe):
    try:
        pipe.write(data[HALF * FRAME:])
    except BrokenPipeError:
        pass


def is_whole(c):
    return c("read", "--feed", "dish").stdout == data


with Lab() as c:
    c.graph.write_text(c.graph.read_text().replace("frame = 256", f"frame = {FRAME}"))
    c.cluster(5)
    ok(c("submit", c.graph, "--machines", 5, "--rounds", 2 * HALF))
    need(until(lambda: (x := c.healthy()) and len(x["inputs"][0]["machines"]) == 5, 60), "the feed is not coded")
    feed(c, data[:HALF * FRAME], 0)
    stored = bytes_in(file for name in c.machines for file in log_files(c.root / name))
    assert stored < 0.75 * 2.5 * HALF * FRAME, f"the log takes {stored / HALF / FRAME} times the feed"

    sender = c.start("feed", [T, "feed", *c.at, "dish", "--from", HALF], stdin=subprocess.PIPE, bufsize=0)
    before = bytes_in(log_files(c.root / "m0"))
    threading.Thread(target=send, args=(sender.stdin,), daemon=True).start()
    need(until(lambda: bytes_in(log_files(c.root / "m0")) > before), "nothing more is logged")
    power_off(c, ["feed", *c.machines])
    first = log_files(c.root / "m1")[0]
    flip(first, first.stat().st_size // 2)
    for name in c.machines:
        c.start(name)
    assert feed(c, data[HALF * FRAME:], HALF) == 2 * HALF
    assert until(lambda: c.saved() == 2 * HALF and is_whole(c), 60), "the feed has changed"

    power_off(c, ["m2"])
    shutil.rmtree(c.root / "m2")
    c.start("m2")
    assert until(lambda: log_files(c.root / "m2") and (x := c.status()) and not x["problems"], 90), c.status()
    assert is_whole(c), "the repair has changed the feed"

    archive = c.root / "archive"
    ok(c("export", archive))
    piece, = archive.glob("inputs/dish/*.packed")
    assert piece.stat().st_size < 0.5 * len(data) and not list(archive.glob("inputs/dish/*.frames"))
    assert ok(tl("audit", archive)).startswith(b"identical")
    for offset in (0, piece.stat().st_size // 2, piece.stat().st_size - 2):
        flip(piece, offset)
        audit = tl("audit", archive)
        assert audit.returncode == 2 and piece.name.encode() in audit.stderr, audit
        flip(piece, offset)

with Lab() as c:
    c.graph.write_text(c.graph.read_text().replace("frame = 256", f"frame = {FRAME}"))
    c.run("--machines", 5)
    feed(c, data, 0)
    power_off(c)
    for name in ("m0", "m1"):
        need(any(".s" in file.name for file in log_files(c.dir / name)), "nothing is packed")
    for file in log_files(c.dir / "m0"):
        flip(file, file.stat().st_size // 2)
    stopped = c("read", "--feed", "dish")
    assert stopped.stdout == data, f"the stopped cluster gives other bytes: {stopped.stderr}"
