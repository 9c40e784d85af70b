"""Finds the `tidelock` program that was built or installed with this package, and runs it."""
import shutil
import subprocess
from pathlib import Path

from ._native import BadInput, Failure


def succeed(*command, unless=None):
    """Its standard output. Exit code 2 raises BadInput, and any other Failure, unless the output starts as `unless` does."""
    done = subprocess.run(command, capture_output=True)
    if done.returncode != 0 and not (unless and done.stdout.startswith(unless)):
        raise (BadInput if done.returncode == 2 else Failure)(done.stderr.decode().strip())
    return done.stdout


def program():
    folders = Path(__file__).resolve().parents
    beside = [folder / name for folder in folders[2:5] for name in ("tidelock", "bin/tidelock")]
    found = next((path for path in beside if path.is_file()), None) or shutil.which("tidelock")
    if not found:
        raise Failure("cannot find the tidelock program; add its folder to PATH")
    return Path(found)


def include_folders():
    """Between them they hold the headers, under a prefix or in the source tree and its build."""
    return [folder / "include" for folder in program().resolve().parents[:2]]
