#!/usr/bin/python3
"""What a board costs to receive, against the same bytes as one input: the CPU seconds of `unpack` for a capture."""
import argparse
import os
import resource
import shutil
import struct
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Iterator

import numpy as np

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TIDELOCK_BUILD", ROOT / "build"))
sys.path[:0] = [str(BUILD / "python"), str(ROOT / "radio/tests")]
from radio_support.packets import START, pcap  # noqa: E402
from tidelock import build_plugin  # noqa: E402

START_S, PACKET_SAMPLES, LANES, LANE_RATE = 1577836800, 4096, 64, 1_024_000
NOISE = np.rint(np.random.default_rng(1).normal(0, 16, 2 * PACKET_SAMPLES)).astype(np.int8)


def vdif(count: int, threads: int, channels: int) -> Iterator[bytes]:
    per_second = LANES * LANE_RATE // threads // PACKET_SAMPLES
    codes = (NOISE.view(np.uint8) ^ 0x80).tobytes()
    for packet in range(count):
        number, thread = divmod(packet, threads)
        yield struct.pack("<4I16x", number // per_second, 40 << 24 | number % per_second,
                          (channels.bit_length() - 1) << 24 | (32 + len(codes)) // 8,
                          1 << 31 | 7 << 26 | thread << 16) + codes


def own(count: int, inputs: int) -> Iterator[bytes]:
    for packet in range(count):
        block, lane = divmod(packet * inputs, LANES)
        yield struct.pack("<4HqQ", 0xB0A2, lane // 16, lane % 16, inputs, START_S,
                          block * PACKET_SAMPLES // inputs) + NOISE.tobytes()


def cpu_seconds(*options: object) -> float:
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    subprocess.run([BUILD / "tidelock", "unpack", "--start", START, "--frame", str(LANES * 8192), "--trust-rate",
                    *map(str, options)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--packets", type=int, default=32000, help="of 8 KiB each")
    count = parser.parse_args().packets
    with tempfile.TemporaryDirectory() as folder:
        plugin = build_plugin(shutil.copy(ROOT / "radio/examples/packets/packets.cpp", folder))
        board = "--sample-rate", LANE_RATE, "--shape"
        cases = {"one input, VDIF": (vdif(count, 1, 1), "--sample-rate", LANES * LANE_RATE),
                 "VDIF, a thread for each of 64 lanes": (vdif(count, 64, 1), *board, "0-15,0-3,4096"),
                 "VDIF, 16 threads of 4 channels": (vdif(count, 16, 4), *board, "0-15,0-3,1024"),
                 "plugin, one input in a packet": (own(count, 1), "--format", plugin, *board, "0-15,0-3,4096"),
                 "plugin, 16 inputs in a packet": (own(count, 16), "--format", plugin, *board, "0-15,0-3,256")}
        for number, (packets, *_) in enumerate(cases.values()):
            Path(folder, str(number)).write_bytes(pcap((7148, packet) for packet in packets))
        for _ in range(3):
            for number, (name, (_, *options)) in enumerate(cases.items()):
                print(f"{cpu_seconds('--pcap', Path(folder, str(number)), *options):.2f} s  {name}")


if __name__ == "__main__":
    main()
