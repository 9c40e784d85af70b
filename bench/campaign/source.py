"""source.py PACE FEED FRAME_BYTES FIRST_ROUND: prints an antenna's noise, wherever the cluster starts it.

So an antenna moves with its feed's head, as a multicast stream does. PACE is a file that this host's part of the trial
keeps up to date, and the pool of noise lies beside it."""
import fcntl
import mmap
import os
import struct
import sys
import time
from pathlib import Path

import noise
from antenna import PIPE_BYTES, STEP_S

POOL_FILE = "pool"


class Pace:
    """How many rounds the antennas may have sent, shared by the processes of one host."""
    COUNT = struct.Struct("q")

    def __init__(self, path: Path) -> None:
        file = os.open(path, os.O_RDWR | os.O_CREAT)
        os.ftruncate(file, self.COUNT.size)
        self.count = memoryview(mmap.mmap(file, self.COUNT.size)).cast("q")  # One store, so no reader sees half.
        os.close(file)

    def allow(self, rounds: int) -> None:
        self.count[0] = rounds

    def allowed(self) -> int:
        return self.count[0]


def main(pace_path: str, feed: str, frame_bytes: str, first_round: str) -> None:
    pace, size, sent = Pace(Path(pace_path)), int(frame_bytes), int(first_round)
    pool = os.open(Path(pace_path).with_name(POOL_FILE), os.O_RDONLY)
    offset = (noise.first_byte(feed) + sent * size) % noise.POOL_BYTES
    fcntl.fcntl(sys.stdout, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
    while True:
        rounds = max(0, pace.allowed() - sent)
        offset = noise.splice(pool, sys.stdout.fileno(), offset, rounds * size)
        sent += rounds
        time.sleep(STEP_S)


if __name__ == "__main__":
    main(*sys.argv[1:])
