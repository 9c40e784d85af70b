"""A machine's disk, and what can happen to it.

This is the one place that knows how the files are laid out: LOG-EPOCH-FIRST.log holds frames, and
LOG-EPOCH-FIRST.SofK.log holds shard S of each, in a code that needs K. Every one is followed by a trailer.
The checker feeds random bytes, which are never packed, so its files have no slot in their names.
"""
import contextlib
import errno
import fcntl
import os
import re
import shutil
import struct
import subprocess
import threading
import time
from collections import namedtuple
from contextlib import suppress

from shards import shard_bytes

TRAILER_BYTES = 8
LEAST_ROOM_BYTES = 256 << 20
BLOCK_BYTES = 4096
FIBMAP = 1
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2

LogFile = namedtuple("LogFile", "path epoch first shard k record_bytes")


def flip_bit(path, offset, bit=0):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1 << bit]), offset)
        os.fsync(file.fileno())


def log_files(folder, graph, log):
    index = list(graph.frame_bytes).index(log)
    files = []
    for path in folder.glob(f"runs/{graph.run}/logs/{index}-*.log"):
        epoch, first, shard, k = map(int, re.fullmatch(r"\d+-(\d+)-(\d+)(?:\.(\d+)of(\d+))?\.log", path.name).groups(0))
        k = max(k, 1)
        files.append(LogFile(path, epoch, first, shard, k, shard_bytes(graph.frame_bytes[log], k) + TRAILER_BYTES))
    return sorted(files, key=lambda file: file.first)


class Disk:
    """A plain folder, a small "tmpfs", or an "ext4" of its own, which forgets unsynced writes when it loses power."""

    def __init__(self, root, kind, gigabytes=4):
        self.root, self.kind, self.folder = root, kind, root / "data"
        self.image, self.copy = root.with_suffix(".image"), root.with_suffix(".old")
        root.mkdir()
        if kind == "ext4":
            subprocess.run(["mkfs.ext4", "-q", "-m0", f"-b{BLOCK_BYTES}", "-Elazy_journal_init", self.image,
                            f"{gigabytes}G"], check=True, stdout=subprocess.DEVNULL)
        self._mount()
        self._sizing = threading.Lock()
        if kind == "tmpfs":
            threading.Thread(target=self._keep_room, daemon=True).start()

    def _keep_room(self):
        """Feeds keep to the wall clock, so on a slow host they would fill a disk that no fault has touched.
        It grows only while most of it is logs: an agent that wastes room on anything else still fills it."""
        while True:
            time.sleep(0.5)
            with self._sizing:
                if not os.path.ismount(self.root):
                    return
                usage = shutil.disk_usage(self.root)
                if usage.free >= LEAST_ROOM_BYTES or (self.root / "ballast").exists():
                    continue
                if 2 * self._bytes_of_logs() > usage.used:
                    subprocess.run(["mount", f"-oremount,size={usage.total + LEAST_ROOM_BYTES}", self.root])

    def _bytes_of_logs(self):
        total = 0
        with suppress(FileNotFoundError):  # It is asked again in a moment.
            total = sum(path.stat().st_size for path in self.folder.glob("runs/*/logs/*.log"))
        return total

    def _mount(self):
        if self.kind != "folder":
            sources = {"ext4": ["-o", "loop,noinit_itable", self.image], "tmpfs": ["-t", "tmpfs", "-osize=768m", "disk"]}
            subprocess.run(["mount", *sources[self.kind], self.root], check=True)

    def unmount(self):
        if self.kind != "folder":
            with self._sizing:
                deadline = time.time() + 10  # A process that was killed may still be closing its files.
                while subprocess.run(["umount", self.root], check=time.time() > deadline).returncode:
                    time.sleep(0.05)

    def cut_power(self):
        """From now on every write and sync fails, and what was not synced is gone."""
        if self.kind == "ext4":
            root = os.open(self.root, os.O_RDONLY)
            fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
            os.close(root)

    def restore_power(self):
        self.unmount()
        self._mount()

    def erase(self):
        shutil.rmtree(self.folder, ignore_errors=True)

    def take_copy(self):
        shutil.rmtree(self.copy, ignore_errors=True)
        with contextlib.suppress(shutil.Error):  # Files come and go meanwhile.
            shutil.copytree(self.folder, self.copy)

    def go_back_to_copy(self):
        self.erase()
        shutil.move(self.copy, self.folder)
        subprocess.run(["sync", "-f", self.folder], check=True)

    def put_aside(self):
        self.folder.rename(self.root / "aside")

    def bring_back(self):
        self.erase()
        (self.root / "aside").rename(self.folder)

    def fill(self):
        with self._sizing, open(self.root / "ballast", "ab", buffering=0) as ballast:
            step = 1 << 30
            while step >= 4096:
                try:
                    os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, step)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    step //= 4

    def make_room(self):
        with self._sizing:
            (self.root / "ballast").unlink()

    def on_medium(self, path, offset):
        """Where a byte of a file is in the ext4 image, beneath the page cache."""
        with open(path, "rb") as file:
            block, = struct.unpack("I", fcntl.ioctl(file, FIBMAP, struct.pack("I", offset // BLOCK_BYTES)))
        return block * BLOCK_BYTES + offset % BLOCK_BYTES

    def byte_on_medium(self, path, offset):
        with open(self.image, "rb") as image:
            return os.pread(image.fileno(), 1, self.on_medium(path, offset))

    def checkpoints(self):
        return sorted(self.folder.glob("runs/*/checkpoints/*.cut"))

    def log_files(self, graph, log):
        return log_files(self.folder, graph, log)

    def records(self, graph, log, round_):
        """The file, offset and bytes of each record that this disk has for a round."""
        for file in self.log_files(graph, log):
            offset = (round_ - file.first) * file.record_bytes
            with contextlib.suppress(FileNotFoundError), open(file.path, "rb") as opened:
                record = os.pread(opened.fileno(), file.record_bytes, offset) if offset >= 0 else b""
                if len(record) == file.record_bytes:
                    yield file, offset, record
