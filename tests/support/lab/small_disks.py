"""Runs that are short of room. `submit` refuses those, so they must come to be short afterwards."""
import contextlib
import os
import shutil
import subprocess
import threading
from pathlib import Path
from typing import Any, BinaryIO

from .processes import need, until


def resize(disk: str, size: int) -> None:
    need(subprocess.run(["mount", "-o", f"remount,size={size}", disk]).returncode == 0, f"resize {disk}")


def unpackable(size: int) -> BinaryIO:
    """A pipe with so many bytes, in frames that are all alike, and that take all their room in a log."""
    reading, writing = os.pipe()
    block = bytes(range(256)) * 4096

    def write() -> None:
        with contextlib.suppress(BrokenPipeError), open(writing, "wb") as pipe:
            for at in range(0, size, len(block)):
                pipe.write(block[:size - at])

    threading.Thread(target=write, daemon=True).start()
    return open(reading, "rb")


def submit_and_shrink(lab: Any, *words: Any) -> Any:
    """Submits while the lab's own file systems are large, and then gives them their sizes back."""
    mounts = [line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()]
    sizes = {disk: shutil.disk_usage(disk).total for disk in mounts if Path(disk).is_relative_to(lab.root)}
    for disk in sizes:
        resize(disk, 1 << 40)

    def free_bytes() -> list[int]:
        return [machine["free_bytes"] for machine in (lab.status() or {}).get("machines", []) if machine["up"]]

    done = until(lambda: b"does not fit the disks" not in (answer := lab("submit", *words)).stderr and answer)
    need(done and until(lambda: (seen := lab.status()) and seen["state"] != "starting"), "it does not start")
    for disk, size in sizes.items():
        resize(disk, size)
    need(until(lambda: (free := free_bytes()) and max(free) < 1 << 39), "the agents miss that their disks shrank")
    return done


def submit_and_then_retain(lab: Any, *words: Any) -> Any:
    """For checkpoints so large that their room could not be taken back. A run that is to keep less is never refused."""
    if "--retain" in words:
        at = words.index("--retain")
        need(lab("submit", *words[:at], *words[at + 2:]).returncode == 0, "submit")
        need(until(lambda: (seen := lab.status()) and seen["state"] != "starting"), "it does not start")
    return lab("submit", *words)
