"""For a backup that is run, and must stay short of what the original saved."""
import contextlib
import os
import signal
import threading
import time
from pathlib import Path


def signal_nodes(number):
    """The test has process ids of its own, so these are all its own nodes."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "cmdline").read_bytes().split(b"\0")[1:2] == [b"node"]:
                os.kill(int(process.name), number)


def keep_short_of(lab, rounds):
    """An unpaced run's speed is the host's, and varies severalfold. So once this one has saved half of so many rounds,
    its nodes work only in brief turns. Gives the function that ends that."""
    has_ended = threading.Event()

    def hold_back():
        while lab.saved() < rounds // 2 and not has_ended.wait(.2):
            pass
        while not has_ended.is_set():
            signal_nodes(signal.SIGSTOP)
            time.sleep(.3)
            signal_nodes(signal.SIGCONT)

    thread = threading.Thread(target=hold_back, daemon=True)
    thread.start()
    return lambda: (has_ended.set(), thread.join())
