#!/usr/bin/env python3
"""SECURITY.md: "`export` loads none of the cluster's code unless you say `--trust-code`, so a cluster that is broken into cannot sign."

It still could. `export` left the cluster's plugin alone, but signed it with the user's key, which that user trusts, and ended with "it has not been run
again; `tidelock audit` does that". The first two lines of docs/archive.md are `export` and `audit`. That audit, or a mere `check` of the archive's graph,
loaded the plugin as the user who has the signing key, with no option and no warning. This is bug 213, one command later."""
# Bug: 541
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    home, loot = c.root / "astronomer", c.root / "loot"
    plugin(c.root / "smooth.so", f'if (auto* home = getenv("XDG_CONFIG_HOME")) if (std::ifstream key{{home + std::string("/tidelock/signing.pem")}}) std::ofstream("{loot}") << key.rdbuf();')
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "nothing"); c.graph.write_text(PLUGIN_GRAPH % ""); c.cluster(3)
    need(c("submit", c.graph, "--rounds", 100, "--synthetic", 1).returncode == 0 and until(lambda: c.saved() >= 100), "run")
    (c.root / "readers.key").write_bytes(tl("key", "read-only", c.root / "key").stdout); os.environ["XDG_CONFIG_HOME"] = str(home)
    export = tl("export", c.root / "archive", "--etcd", c.url, "--key", c.root / "readers.key"); print("export:", export.stderr.decode())
    need(export.returncode == 0 and not loot.exists(), "export"); bad = False
    for words in (["audit", c.root / "archive"], ["check", c.root / "archive/graph.toml"]):
        r = tl(*words); stolen = loot.exists() and loot.read_bytes() == (home / "tidelock/signing.pem").read_bytes()
        print(f"{words[0]}: exit {r.returncode}; the cluster's code has the signing key: {stolen}"); bad |= stolen; loot.unlink(missing_ok=True)
    sys.exit(int(bad))
