"""Feeds one antenna's noise through `tidelock feed`, and notes how long each frame waits for its acknowledgement."""
import collections
import contextlib
import fcntl
import threading
import time

import noise

STEP_S = 0.002
PIPE_BYTES = 1 << 20


class Antenna:
    def __init__(self, feed, name, frame_bytes, pool_fd, schedule):
        """`schedule.allowed()` is how many rounds may have been sent by now."""
        self.feed, self.frame_bytes, self.pool_fd, self.schedule = feed, frame_bytes, pool_fd, schedule
        self.offset = noise.first_byte(name)
        self.unacked = collections.deque()  # Batches, as (first round, end, when the first was there to send).
        self.waits_ms = collections.Counter()  # Of frames.
        self.worst = collections.defaultdict(lambda: (0, 0))  # By second: the longest gap between acknowledgements, and wait.
        fcntl.fcntl(feed.stdin, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
        for job in (self.send, self.listen):
            threading.Thread(target=job, daemon=True).start()

    def send(self):
        sent = 0
        with contextlib.suppress(BrokenPipeError):
            while time.time() < self.schedule.end:
                end = min(self.schedule.allowed(), sent + max(1, PIPE_BYTES // self.frame_bytes))
                if end > sent:
                    self.unacked.append((sent, end, self.schedule.sampled_at(sent)))
                    self.offset = noise.splice(self.pool_fd, self.feed.stdin.fileno(), self.offset, (end - sent) * self.frame_bytes)
                    sent = end
                time.sleep(STEP_S)

    def listen(self):
        now = None
        for line in self.feed.stdout:
            acked, before, now = int(line.split()[1]), now, time.time()
            if before and self.unacked:
                since = self.unacked[0][2]
                self.worst[int(now)] = tuple(map(max, self.worst[int(now)], (now - max(before, since), now - since)))
            while self.unacked and self.unacked[0][1] <= acked:
                self.waits_ms.update(self.waits([self.unacked.popleft()], now))

    def all_waits_ms(self):
        """As (wait, frames). Those that are still not acknowledged count as if they had just been."""
        return list((self.waits_ms.copy() + self.waits(list(self.unacked), time.time())).items())

    def waits(self, batches, now):
        waits = collections.Counter()
        for first, end, since in batches:
            if since >= self.schedule.counted_from:
                waits[round(1000 * (now - since))] += end - first
        return waits
