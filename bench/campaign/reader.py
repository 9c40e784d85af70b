"""Follows an output: when its rounds came, and a digest of every block of them, for `check`."""
import bisect
import hashlib
import threading
import time

BLOCK_ROUNDS = 1000


def digests(stream, frame_bytes, on_progress=lambda rounds: None):
    """One for each whole block of the stream."""
    block_bytes, total, digest = BLOCK_ROUNDS * frame_bytes, 0, hashlib.sha256()
    while chunk := stream.read(min(1 << 20, block_bytes - total % block_bytes)):
        digest.update(chunk)
        total += len(chunk)
        on_progress(total // frame_bytes)
        if total % block_bytes == 0:
            yield digest.hexdigest()[:16]
            digest = hashlib.sha256()


class Reader(threading.Thread):
    def __init__(self, process, frame_bytes):
        super().__init__(daemon=True)
        self.process, self.frame_bytes = process, frame_bytes
        self.arrivals, self.digests = [(time.time(), 0)], []
        self.start()

    def run(self):
        for digest in digests(self.process.stdout, self.frame_bytes, lambda rounds: self.arrivals.append((time.time(), rounds))):
            self.digests.append(digest)

    def rounds(self):
        return self.arrivals[-1][1]

    def rounds_at(self, when):
        return self.arrivals[max(0, bisect.bisect(self.arrivals, when, key=lambda arrival: arrival[0]) - 1)][1]

    def longest_gap(self, start, end):
        times = [start, *(at for at, _ in self.arrivals if start < at < end), end]
        return max(after - before for before, after in zip(times, times[1:]))
