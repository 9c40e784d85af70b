#!/usr/bin/env python3
"""docs/archive.md: `import` "makes the archive a run again ... The input is logged". It exits 0, and says "has rounds 0 up to N, and its
outputs are identical", with part of a feed missing for good. A plain `read --feed` then ends short with exit 0, status is clean, and
an export of that run signs the shortened feed.

Steps: a graph with a wide feed that is only recorded (an `input` node with no link), beside a thin one that is computed on. Export it,
import it, and read the recorded feed back. The same happens to the last rounds of a feed whose path to the outputs has a long delay."""
# Bug: 230
import sys
sys.dont_write_bytecode = True
from support.lab import *

N, WIDE = 8000, 65536
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    c.graph.write_text(f'''name = "g"
[defaults]
frame = {WIDE}
[[node]]
name = "dish"
stage = "input"
[[node]]
name = "voltages"
stage = "input"
[[node]]
name = "sum"
stage = "mix"
params = {{ seed = 1 }}
[[link]]
from = "dish"
to = "sum"
frame = 4
[[output]]
name = "out"
from = "sum"
frame = 4
''')
    c.cluster(2); need(c("submit", c.graph).returncode == 0, "submit")
    voltages = os.urandom(WIDE * 100) * (N // 100)
    need(c("feed", "voltages", input=voltages, timeout=300).returncode == 0 and c("feed", "dish", input=os.urandom(4 * N)).returncode == 0, "feed")
    need(until(lambda: c.saved() >= N), "not saved"); c("stop")
    r = c("export", c.root / "archive", "--quick", timeout=300); need(r.returncode == 0, r.stderr)
    need(json.loads((c.root / "archive/manifest.json").read_text())["series"]["inputs/voltages.frames"]["end"] == N, "the archive is short")
    need(c("delete", "--run", "g").returncode == 0, "delete")

    r = c("import", c.root / "archive", timeout=300); need(r.returncode != "timeout", "import did not end")
    print(f"import: exit {r.returncode}:", r.stderr.decode().splitlines()[-1]); time.sleep(3)
    back = c("read", "--run", "g", "--feed", "voltages", timeout=300); status = json.loads(c("status", "--run", "g", "--json").stdout)
    print(f"read --feed voltages: exit {back.returncode}, {len(back.stdout) // WIDE} of the archive's {N} rounds; problems: {status['problems']}")
    sys.exit(int(r.returncode != 0 or back.stdout != voltages))
