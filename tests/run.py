#!/usr/bin/python3
"""run.py SCRIPT [ARGUMENT | NAME=VALUE]: runs one test of tests/system or radio/tests/system, as CTest does.

Each has its own network, process ids, /dev/shm and $TMPDIR, and nothing that it starts outlives it. If it fails, this
prints its evidence: the waits that ran out, the last status, and the ends of the logs.

A script named *_test.py is a unittest program. Any other reproduces a bug. Its line "# Bug: 101" gives the number of
its entry in journal/bugs.

A reproduction exits 0 if the promise holds, 1 if it is broken, and 2 if it could not set the case up, or 77 if the host lacks the means. That of a fixed bug must
exit 0. That of an open bug has one of these lines, and a row in the README's known issues:

    # Open: always       It is expected to fail, and so the test fails if the promise holds: the line must go.
    # Open: by timing    It does not show the bug every time, so either end is accepted.

A line such as "# Cases: drain, MODE=stop" makes one more test of each case. "# Cores: 4" is as in any other script.
One with the line "# Also under ASan" is run by `make asan` too.
Under CTest, the CPU time and wall time of each test that passes are added to times.txt in the build, for tools/costs.py.
Its waits that needed over half of their time are added to waits.txt."""
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
HOLDS, BROKEN, SKIPPED = 0, 1, 77
OPEN_SECONDS = 400
IS_ROOT = os.geteuid() == 0
# The shell stays, as the first process. That adopts orphans, and would be deaf to the signals that tests send.
ISOLATED = ["unshare", *["--map-root-user"] * (not IS_ROOT), "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c",
            'PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && mount -t tmpfs shm /dev/shm && "$@"; exit $?', "sh"]


def how_open(script):
    found = re.search(r"^# Open: (.*)$", script.read_text(), re.M)
    assert not found or found[1] in ("always", "by timing"), found[0]
    return found and found[1]


def run(command, environment, folder=None, seconds=None):
    """Its exit code, and whether it raised an exception. What it says is passed on at once, in case CTest ends this."""
    process = subprocess.Popen(command, cwd=folder, env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                               stderr=subprocess.STDOUT, text=True, errors="replace")
    guard = threading.Timer(seconds, process.kill)
    guard.daemon = True
    guard.start()
    has_raised = False
    for line in process.stdout:
        print(line, end="", flush=True)
        has_raised |= "Traceback (most recent call last)" in line
    return process.wait(), has_raised


def judge(script, cases, environment):
    may_isolate = subprocess.run([*ISOLATED, "true"]).returncode == 0
    python = [sys.executable, "-uB", script]
    if script.name.endswith("_test.py"):  # A user who is not root would pass for root in a namespace.
        return run([*ISOLATED * (IS_ROOT and may_isolate), *python, *cases], environment)[0]
    if not may_isolate:
        print("this user may not make namespaces")
        return SKIPPED
    mark = how_open(script)
    environment = environment | dict(case.split("=") for case in cases if "=" in case)
    environment.setdefault("TIDELOCK", str(Path(os.environ.get("TIDELOCK_BUILD", ROOT / "build")).resolve() / "tidelock"))
    code, has_raised = run([*ISOLATED, *python, *(case for case in cases if "=" not in case)], environment, ROOT,
                           OPEN_SECONDS if mark else None)
    if not mark:
        return SKIPPED if code == SKIPPED else int(code != HOLDS)
    if code == BROKEN and not has_raised:
        print("This bug is open, and the test failed as expected.")
        return 0
    if code == HOLDS and mark == "always":
        print("This bug is marked as open, but the promise held.")
        return 1
    print("This bug is open, and did not show this time.")
    return SKIPPED


def record(name, wall_s, evidence):
    build, used = Path(os.environ["TIDELOCK_BUILD"]), os.times()
    with open(build / "times.txt", "a") as times:
        times.write(f"{used.children_user + used.children_system:.2f} {wall_s:.2f} {name}\n")
    with open(build / "waits.txt", "a") as waits:
        waits.write("".join(f"{line}\n" for line in re.findall(r"^(?:close|in vain): .*", evidence, re.M)))


def main(script, *cases):
    name, began = os.environ.pop("TIDELOCK_TEST", None), time.monotonic()
    with tempfile.TemporaryDirectory(prefix="t", ignore_cleanup_errors=True) as scratch, \
            tempfile.NamedTemporaryFile("r", errors="replace") as notes:
        os.chmod(scratch, 0o1777)  # Some tests act as other users.
        own = {"PYTHONPATH": f"{ROOT}/tests:{ROOT}/radio/tests", "TMPDIR": scratch, "TIDELOCK_EVIDENCE": notes.name}
        if os.environ.get("KEEP"):
            del own["TMPDIR"]
        code = judge(Path(script).resolve(), cases, os.environ | own)
        evidence = notes.read()
    if code not in (0, SKIPPED):
        print(evidence, end="")
    if code == 0 and name:
        record(name, time.monotonic() - began, evidence)
    return code


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
