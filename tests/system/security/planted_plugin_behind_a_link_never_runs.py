#!/usr/bin/env python3
"""SECURITY.md: "An archive to which a file has been added is refused", and `check` and `run` take an archive's plugins "only under a trusted signature",
"wherever in it the graph lies". This is bug 212 by another way, with nothing that `tar` does not carry.

Steps: in a signed archive, `code` is made a link to a folder beside it with mode 0311, which has the signed files and a planted plugin. `audit` says
`identical`. Then `cd code; tidelock check graph.toml` loads the planted plugin. Must be run as root, to play a user to whom modes apply. Needs c++."""
# Bug: 543
import sys
sys.dont_write_bytecode = True
from support.lab import *

need(os.getuid() == 0, "not root"); REFEREE = {"user": 60002, "group": 60002, "extra_groups": []}
with Lab() as c:
    c.root.chmod(0o1777); program = shutil.copy(T, c.root); archive, aside, mark = c.root / "archive", c.root / ".aside", c.root / "mark"
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config"); plugin(c.root / "smooth.so"); c.graph.write_text(PLUGIN_GRAPH % "")
    need(c.run("--rounds", 100, "--synthetic", 1, wait=False).wait(120) == 0 and c("export", archive).returncode == 0, "export")
    (c.root / "public.pem").write_bytes(tl("key", "public").stdout)
    (archive / "code").rename(aside); (archive / "code").symlink_to("../.aside"); plugin(aside / "smooth.so", f'std::ofstream("{mark}") << 1;')
    sp.run(["chown", "-R", "60002:60002", archive, aside]); aside.chmod(0o311)
    audit = sp.run([program, "audit", archive, "--trust", c.root / "public.pem"], capture_output=True, **REFEREE); print("audit:", audit.returncode, audit.stdout, audit.stderr[-150:])
    sp.run([program, "check", "graph.toml"], cwd=archive / "code", capture_output=True, **REFEREE); print("the planted plugin ran:", mark.exists())
    sys.exit(int(audit.returncode == 0))
