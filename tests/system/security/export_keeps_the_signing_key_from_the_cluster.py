#!/usr/bin/env python3
"""SECURITY.md: "The signing key is a person's or an observatory's, and never reaches an agent, so a cluster that is broken into cannot sign."

Whoever has broken into a cluster submits a small run with a plugin, which is then the run that was submitted last. An astronomer runs `export` on
another machine, with the read-only key. The command loads that plugin into the very process that holds the signing key. Here the plugin only
copies the key's file. It could as well sign what it likes, or do anything else as that user."""
# Bug: 213
import sys
sys.dont_write_bytecode = True
from support.lab import *

with Lab() as c:
    home, loot = c.root / "astronomer", c.root / "loot"
    plugin(c.root / "smooth.so", f'if (auto* home = getenv("XDG_CONFIG_HOME")) if (std::ifstream key{{home + std::string("/tidelock/signing.pem")}}) std::ofstream("{loot}") << key.rdbuf();')
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "nothing"); c.graph.write_text(PLUGIN_GRAPH % ""); c.cluster(3)
    need(c("submit", c.graph, "--rounds", 100, "--synthetic", 1).returncode == 0 and until(lambda: c.saved() >= 100), "run"); need(not loot.exists(), "too early")
    (c.root / "readers.key").write_bytes(tl("key", "read-only", c.root / "key").stdout)

    os.environ["XDG_CONFIG_HOME"] = str(home); need(tl("key", "public").returncode == 0, "key")
    export = tl("export", c.root / "archive", "--etcd", c.url, "--key", c.root / "readers.key")
    stolen = loot.exists() and loot.read_bytes() == (home / "tidelock/signing.pem").read_bytes()
    print(f"export: rc={export.returncode}; the cluster's code has the signing key: {stolen}")
    sys.exit(int(stolen))
