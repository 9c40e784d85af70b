#!/usr/bin/env python3
"""SECURITY.md, of a cluster that `run` starts: "`--dir` works only for that user and root, whatever key is shown."

Once the cluster has stopped, any local user can `read --dir` it, with a key that he has made up; while it runs, the same files are there
to be read. He can also hold the folder's lock, so that its owner cannot start it again. Must be run as root, to play the other user."""
# Bug: 216
import sys
sys.dont_write_bytecode = True
from support.lab import *

need(os.getuid() == 0, "not root"); os.umask(0o22); OTHER = {"user": 60001, "group": 60001, "extra_groups": [], "cwd": "/", "capture_output": True, "timeout": 60}
with Lab() as c:
    c.root.chmod(0o1777); program = shutil.copy(T, c.root); night = c.root / "night"
    need(tl("run", c.graph, "--dir", night, "--rounds", 100, "--synthetic", 1).returncode == 0, "run"); mine = tl("read", "--dir", night, "out").stdout; need(mine, "read")
    (c.root / "any.key").write_text("x" * 32); his = sp.run([program, "read", "--dir", night, "--key", c.root / "any.key", "out"], **OTHER)
    print(f"another user's read: rc={his.returncode}, {len(his.stdout)} of {len(mine)} bytes {his.stderr}; he can take the lock:", sp.run(["flock", "-n", night, "true"], **OTHER).returncode == 0)
    sys.exit(int(his.stdout == mine))
