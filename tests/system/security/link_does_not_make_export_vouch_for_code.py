#!/usr/bin/env python3
"""SECURITY.md: "a cluster that is broken into cannot sign. Nor can it by way of the archive. The manifest vouches only for code that the exporter had submitted".

941, taken further. Somebody else submits a plugin, with an output that is named by the plugin's SHA-256. The agents' user, who may write in the archive (docs/archive.md), makes `outputs`
a link to the exporter's ~/.config/tidelock/code. `export` makes the output's folder there, and so finds the plugin known, and vouches for it. `audit` runs it unconfined, and it reads the signing key.
`--scatter` only serves to leave the archive unfinished for a while. With `no-link` it is confined. Must be run as root, to play the other user. Needs c++.

FileDraft::commit (linux/disk/archive_folder.cpp) followed links, and is_known (linux/graph/known_code.cpp) took a folder for a mark."""
# Bug: 942
# Cases: no-link
import hashlib, sys
sys.dont_write_bytecode = True
from support.lab import *

STAGE = r'''#include <tidelock/stage.hpp>
#include <cstdio>
#include <cstring>
static const bool kHasRead = std::fopen(KEY, "r") != nullptr && std::fputs("the plugin has opened the signing key\n", stderr) >= 0;
struct Copy : tidelock::Stage {
  explicit Copy(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { std::memcpy(step.ports[0].data, step.inputs[0].data, step.ports[0].size); }
  void state(tidelock::State&) override {}
};
TIDELOCK_PLUGIN({.name = "copy", .make = tidelock::make<Copy>})'''
if os.getuid() != 0: sys.exit(77)
with Lab() as c:
    c.root.chmod(0o755); home, archive = c.root / "home", c.root / "archive"; home.mkdir(0o700); own = home / "tidelock"
    need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f'-DKEY="{own}/signing.pem"', "-xc++", "-", "-o", c.root / "copy.so"], input=STAGE.encode()).returncode == 0, "c++")
    digest = hashlib.sha256((c.root / "copy.so").read_bytes()).hexdigest(); theirs = c.root / "theirs.toml"
    theirs.write_text('plugins = ["copy.so"]\n' + GRAPH.replace('"mix"\nparams = { seed = 1 }', '"copy"').replace('"out"', f'"{digest}"'))
    c.cluster(3); options = ["--machines", 3, "--rounds", 500, "--synthetic", 1]
    os.environ["XDG_CONFIG_HOME"] = str(home); need(c("submit", c.graph, "--name", "earlier", *options).returncode == 0, "submit")
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "intruder"); need(c("submit", theirs, *options).returncode == 0, "submit"); need(until(lambda: c.saved() >= 500, 60), "not saved")
    os.environ["XDG_CONFIG_HOME"] = str(home); need(c("export", archive, "--scatter").returncode == 0, "export"); os.chown(archive, 0, 60001); archive.chmod(0o775)
    shutil.rmtree(archive / "outputs")  # The agents wrote it.
    if "no-link" not in sys.argv: need(sp.run(["ln", "-s", own / "code", archive / "outputs"], user=60001, group=60001).returncode == 0, "ln")
    r = c("export", archive)
    if r.returncode != 0 and (archive / "outputs").is_symlink(): (archive / "outputs").unlink(); r = c("export", archive)  # It names strays. The link goes, and it is run again.
    print("export:", r.returncode, said(r)[-200:], "; the plugin is now trusted:", (own / "code" / digest).exists())
    a = tl("audit", archive); print("audit:", a.returncode, a.stdout, a.stderr.decode()[:300])
    sys.exit(int((own / "code" / digest).exists() or b"has opened the signing key" in a.stderr))
