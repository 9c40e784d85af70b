#!/usr/bin/python3
"""run.py SCRIPT [ARGUMENT | NAME=VALUE]: runs one test of tests/system or radio/tests/system, as CTest does.

A script named *_test.py is a unittest program. Any other reproduces a bug, and gets a network of its own. Its line
"# Bug: 101" gives the number of its entry in journal/bugs.

A reproduction exits 0 if the promise holds, 1 if it is broken, and 2 if it could not set the case up, or 77 if the host lacks the means. That of a fixed bug must
exit 0. That of an open bug has one of these lines, and a row in the README's known issues:

    # Open: always       It is expected to fail, and so the test fails if the promise holds: the line must go.
    # Open: by timing    It does not show the bug every time, so either end is accepted.

A line such as "# Cases: drain, MODE=stop" makes one more test of each case. "# Cores: 4" is as in any other script.
One with the line "# Also under ASan" is run by `make asan` too.
Under CTest, the CPU time and wall time of each test that passes are added to times.txt in the build, for tools/costs.py."""
import contextlib
import ctypes
import fcntl
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HOLDS, BROKEN, SKIPPED = 0, 1, 77
OPEN_SECONDS = 400
PR_SET_CHILD_SUBREAPER = 36
UNSHARE = ["unshare", *["--map-root-user"] * (os.geteuid() != 0), "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def how_open(script):
    found = re.search(r"^# Open: (.*)$", script.read_text(), re.M)
    assert not found or found[1] in ("always", "by timing"), found[0]
    return found and found[1]


def main(script, *cases):
    script = Path(script).resolve()
    root = Path(__file__).resolve().parents[1]
    os.environ["PYTHONPATH"] = f"{root}/tests:{root}/radio/tests"
    if script.name.endswith("_test.py"):
        return subprocess.run([sys.executable, script, *cases]).returncode
    mark = how_open(script)
    environment = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"} | dict(case.split("=") for case in cases if "=" in case)
    environment.setdefault("TIDELOCK", str(Path(os.environ.get("TIDELOCK_BUILD", root / "build")) / "tidelock"))
    if subprocess.run([*UNSHARE, "true"], env=environment).returncode != 0:
        print("this user may not make a network namespace")
        return SKIPPED
    command = [*UNSHARE, sys.executable, "-B", script, *(case for case in cases if "=" not in case)]
    process = subprocess.Popen(command, cwd=root, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                               stderr=subprocess.STDOUT, text=True, errors="replace")
    try:
        said = process.communicate(timeout=OPEN_SECONDS if mark else None)[0]
    except subprocess.TimeoutExpired:
        process.terminate()  # It ends its cluster on the way out.
        said = process.communicate()[0]
    print(said, end="")
    if not mark:
        return SKIPPED if process.returncode == SKIPPED else int(process.returncode != HOLDS)
    if process.returncode == BROKEN and "Traceback (most recent call last)" not in said:
        print("This bug is open, and the test failed as expected.")
        return 0
    if process.returncode == HOLDS and mark == "always":
        print("This bug is marked as open, but the promise held.")
        return 1
    print("This bug is open, and did not show this time.")
    return SKIPPED


def free_rings():
    """Killed receivers leave their rings for the machine's next start, which a scratch folder never has."""
    for memory in Path("/dev/shm").glob(f"tidelock-{os.geteuid()}-*"):
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            owner, top = (memory / "folder").readlink(), Path(tempfile.gettempdir())
            # The folder itself may lie on a mount that only another test can see.
            if owner.is_relative_to(top) and not (top / owner.relative_to(top).parts[0]).exists():
                lock = os.open(memory, os.O_RDONLY)
                stack.callback(os.close, lock)
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)  # Its users hold it shared.
                shutil.rmtree(memory)


def run_and_tidy():
    code = main(*sys.argv[1:])
    free_rings()
    return code


def run_and_time(name):
    """Nodes die with an agent that a test kills, and their CPU time goes to whoever adopts them. So this process does."""
    began = time.monotonic()
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    if (child := os.fork()) == 0:
        return run_and_tidy()
    while (ended := os.wait())[0] != child:
        pass
    code, used = os.waitstatus_to_exitcode(ended[1]), os.times()
    if code == 0:
        with open(Path(os.environ["TIDELOCK_BUILD"]) / "times.txt", "a") as times:
            times.write(f"{used.children_user + used.children_system:.2f} {time.monotonic() - began:.2f} {name}\n")
    return code


if __name__ == "__main__":
    name = os.environ.pop("TIDELOCK_TEST", None)
    sys.exit(run_and_time(name) if name else run_and_tidy())
