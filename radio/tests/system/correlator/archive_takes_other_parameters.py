#!/usr/bin/python3
"""Promise (docs/archive.md): `--graph FILE` runs an archive with other parameters, also over a span, unless a node's first state depends on
them.

Steps: a correlator's archive is audited with a graph in which one simulated antenna has another `beam`. With --from that is refused, exit 2:
"node label begins with another state". By the code it is the same for any parameter of any node.
With the argument `plain` the graph has no `graph_checksum`, as an earlier release wrote it, and both name the antenna.

Cause: since 722 the label's first state and its every frame have a checksum of all the nodes' parameters (graph/graph_file.cpp, fill_in_checksum),
and cli/archive/archive_options.cpp fills it in anew for the other graph."""
# Bug: 826
from support.lab import *

with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    if tl("correlator", "--help").returncode != 0: sys.exit(77)
    text = tl("correlator", "--inputs", 2, "--channels", 8, "--bandwidth", 128e3, "--radius", 20, "--integration", 64, "--simulate").stdout.decode()
    if "plain" in sys.argv: text = text.replace("graph_checksum = 0, ", "")
    need("beam = 180" in text, text); c.graph.write_text(text)
    (other := c.root / "other.toml").write_text(text.replace("beam = 180", "beam = 0.01", 1))
    need(c.run("--rounds", 2000, "--rate", "max", wait=False).wait(120) == 0, "run")
    need(c("export", c.root / "archive").returncode == 0, "export")
    verdicts = [tl("audit", c.root / "archive", "--graph", other, *span, timeout=120) for span in ([], ["--from", 1500])]
    for verdict in verdicts: print("audit: exit", verdict.returncode, (verdict.stdout or verdict.stderr).decode().splitlines()[0])
    sys.exit(int(any(not verdict.stdout.startswith(b"different: node ant0 ") for verdict in verdicts)))
