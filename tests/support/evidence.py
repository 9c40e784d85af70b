"""What a test saw on its way. tests/run.py prints it if the test fails."""
import contextlib
import os
import traceback
from pathlib import Path

LOG_LINES = 25


def note(text):
    with contextlib.suppress(KeyError, OSError), open(os.environ["TIDELOCK_EVIDENCE"], "a") as file:
        print(text, file=file)


def note_logs(folder):
    with contextlib.suppress(OSError):
        for log in sorted([*Path(folder).glob("*.log"), *Path(folder).glob("*/*.log")]):
            with contextlib.suppress(OSError), open(log, "rb") as file:
                file.seek(max(0, log.stat().st_size - 300 * LOG_LINES))
                lines = file.read().decode(errors="replace").splitlines()[-(3 if log.stem == "etcd" else LOG_LINES):]
                note("\n".join([f"--- the end of {log}", *(line[:300] for line in lines)]))


def note_wait(took_s, limit_s, has_ended):
    """One that needed over half of its time will fail on a slower host."""
    if not limit_s or limit_s < 2 or took_s < limit_s / 2:
        return
    frames = [frame for frame in traceback.extract_stack() if "/system/" in frame.filename]
    place = f"{Path(frames[-1].filename).name}:{frames[-1].lineno}" if frames else "a thread"
    note(f"{'close' if has_ended else 'in vain'}: {took_s:.0f} of {limit_s:g} s, at {place}")
