#!/usr/bin/env python3
"""What a feed costs in the logs' files and on the network, for several kinds of samples. Every byte is read back.

    unshare -n sh -c 'ip link set lo up; bench/stored_bytes.py'      so that only this cluster's bytes are counted
    bench/stored_bytes.py noise pulsed --machines 20 --racks 10
"""
import argparse
import hashlib
import random
import statistics
import subprocess
import time
from pathlib import Path

from harness import Cluster

FRAME = 4096
POOL_ROUNDS = 2048
TWO_BITS = bytes([0xD0, 0xF0, 0xF0, 0x10, 0x10, 0x30] * 43)[:256]  # Four levels, the inner twice as likely.
GRAPH = f"""name = "bytes"
defaults = {{ frame = {FRAME} }}
node = [{{ name = "dish", stage = "input" }}]
"""


def noise(rounds: int, rms: float) -> bytes:
    levels = bytes(max(-127, min(127, round(statistics.NormalDist(0, rms).inv_cdf((b + 0.5) / 256)))) % 256
                   for b in range(256))
    return random.randbytes(rounds * FRAME).translate(levels)


def pulsed(rounds: int) -> bytes:
    """One frame in 64 is three times as loud."""
    return b"".join(noise(63, 16) + noise(1, 48) for _ in range(rounds // 64))


KINDS = {
    "noise": lambda rounds: noise(rounds, 16),
    "pulsed": pulsed,
    "2-bit": lambda rounds: random.randbytes(rounds * FRAME).translate(TWO_BITS),
    "flags": lambda rounds: b"\x80" * (rounds * FRAME),
    "random": lambda rounds: random.randbytes(rounds * FRAME),
}


def sent_bytes() -> int:
    return next(int(line.split()[9]) for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)


def measure(kind: str, options: argparse.Namespace) -> None:
    pool = KINDS[kind](POOL_ROUNDS)
    repeats = options.rounds // POOL_ROUNDS
    fed_bytes = repeats * len(pool)
    cluster = Cluster(options.machines)
    for index, name in enumerate(cluster.machines if options.racks else ()):
        cluster.commands[name] += ["--rack", f"r{index % options.racks}"]
    with cluster:
        (cluster.root / "graph.toml").write_text(GRAPH)
        cluster.call("submit", cluster.root / "graph.toml", "--machines", options.machines, "--rate", "max")
        time.sleep(2)
        sent, cpu_s, began = sent_bytes(), cluster.cpu_seconds(), time.monotonic()
        feeder = cluster.spawn("feed", "dish", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL,
                               stderr=subprocess.DEVNULL)
        for _ in range(repeats):
            feeder.stdin.write(pool)
        feeder.stdin.close()
        assert feeder.wait() == 0, "the feed failed"
        seconds, cpu_s, sent = time.monotonic() - began, cluster.cpu_seconds() - cpu_s, sent_bytes() - sent
        stored = sum(path.stat().st_size for path in cluster.root.glob("*/runs/*/logs/*.log"))
        expected = hashlib.sha256()
        for _ in range(repeats):
            expected.update(pool)
        reader = cluster.spawn("read", "--feed", "dish", stdout=subprocess.PIPE)
        assert hashlib.file_digest(reader.stdout, "sha256").digest() == expected.digest(), "wrong bytes"
    print(f"{kind}: files {stored / fed_bytes:.3f} and network {sent / fed_bytes:.3f} times the feed, "
          f"{cpu_s / fed_bytes * 1e9:.2f} core-seconds a GB, {fed_bytes / seconds / 1e6:.0f} MB/s, all bytes right",
          flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kinds", nargs="*", metavar="KIND", help=", ".join(KINDS))
    parser.add_argument("--machines", type=int, default=10)
    parser.add_argument("--racks", type=int, default=0)
    parser.add_argument("--rounds", type=int, default=131072)
    options = parser.parse_args()
    for kind in options.kinds or KINDS:
        measure(kind, options)


if __name__ == "__main__":
    main()
