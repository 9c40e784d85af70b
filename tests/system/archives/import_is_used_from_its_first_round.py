#!/usr/bin/env python3
"""Promise (A8, A10): an import can be read, audited, replayed and exported like any run, from its first round on.

Steps: a graph has an input node that is only logged: no link, no output. A span is exported and imported. Both say that they have
rounds 1100 up to 2000. `audit ARCHIVE --from 1100`, and `export` and `pin` of the import from 1100, are refused with exit 2. With the
argument `linked` that input feeds the others, and all is well."""
# Bug: 532
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    link = '[[link]]\nfrom = "weather"\nto = "sum"\ndelay = 300\nbound = 400\n' * ("linked" in sys.argv)
    c.graph.write_text(GRAPH.replace('to = "sum"\n', 'to = "sum"\ndelay = 300\nbound = 400\n') + '[[node]]\nname = "weather"\nstage = "input"\n' + link)
    c.cluster(3)
    need(c("submit", c.graph, "--machines", 3, "--synthetic", 1, "--rounds", 2000, "--checkpoint-every", 200).returncode == 0, "submit")
    need(until(lambda: c.status()["state"] == "done"), "not done"); time.sleep(1)
    export = c("export", c.root / "archive", "--from", 1250); need(b"rounds 1100 up to 2000" in export.stderr, export.stderr)
    need(c("import", c.root / "archive", "--name", "i").returncode == 0, "import")
    tries = {"audit of the archive": tl("audit", c.root / "archive", "--from", 1100),
             "export of the import": c("export", c.root / "again", "--run", "i", "--from", 1100),
             "pin of the import": c("pin", "--run", "i", "--from", 1100, "--to", 1500)}
    for name, done in tries.items(): print(name, done.returncode, done.stderr.decode()[:100])
    sys.exit(int(any(done.returncode != 0 for done in tries.values())))
