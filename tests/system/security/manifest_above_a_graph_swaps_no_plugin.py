#!/usr/bin/env python3
"""SECURITY.md: nobody but a holder of the key "can change what is saved". Since the fix of 212 a graph counts as an archive's if ANY folder above it,
up to /, has a `manifest.json.sha256`, whoever put it there. Its plugins are then taken from that archive instead of from beside the graph, and its
sources are dropped, both without a word. /tmp is above every graph that is kept in /tmp.

Steps: a user has published an archive, and has since fixed his plugin. He works in a closed folder of his own in /tmp. Another local user copies the
published archive's files into /tmp. `run` exits 0, and has saved what the OLD plugin gives. With just an empty /tmp/manifest.json.sha256, a graph with a
source records nothing. Must be run as root, to play the two users. Needs c++."""
# Bug: 540
import sys
sys.dont_write_bytecode = True
from support.lab import *

SOURCE = r'''#include <tidelock/stage.hpp>
struct Gain : tidelock::Stage {
  explicit Gain(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    const auto in = step.inputs[0].as<std::uint32_t>();
    const auto out = step.ports[0].as<std::uint32_t>();
    for (std::size_t i = 0; i < out.size(); ++i) out[i] = in[i] * GAIN;
  }
};
TIDELOCK_PLUGIN({.name = "gain", .inputs = {1, 1}, .ports = {1, 1}, .make = tidelock::make<Gain>})
'''
need(os.getuid() == 0, "not root"); STRANGER, VICTIM = ({"user": n, "group": n, "extra_groups": [], "umask": 0o22} for n in (60001, 60002))
with Lab() as c:
    c.root.chmod(0o1777); program = shutil.copy(T, c.root); home = c.root / "victim"; work = home / "project/graphs"  # c.root plays /tmp.
    os.environ["XDG_CONFIG_HOME"] = str(home / "config"); sp.run(["mkdir", "-p", work], **VICTIM); home.chmod(0o700)
    def victim(*words, timeout=120):
        p = c.start("victim", [program, *words], cwd=home, stdout=open(c.root / "stdout", "wb"), **VICTIM)
        until(lambda: p.poll() is not None, timeout); code = p.poll(); c.kill("victim"); return code, (c.root / "stdout").read_bytes()
    def build(gain):
        (work / "gain.cpp").write_text(SOURCE)
        need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f"-DGAIN={gain}", work / "gain.cpp", "-o", work / "gain.so"]).returncode == 0, "c++")
    def night(name):
        code, _ = victim("run", work / "g.toml", "--dir", name, "--rounds", 200, "--synthetic", 1); return code, victim("read", "--dir", name, "out")[1]
    (work / "g.toml").write_text('plugins = ["gain.so"]\n' + GRAPH.replace('"mix"\nparams = { seed = 1 }', '"gain"'))
    (work / "source.toml").write_text(GRAPH.replace('stage = "input"', 'stage = "input"\nsource = "cat /dev/urandom"'))
    build(3); _, old = night("first"); need(victim("export", c.root / "published", "--dir", "first")[0] == 0, "export")
    build(5); code, fixed = night("second"); need(code == 0 and len(fixed) == len(old) == 200 * F and fixed != old, "the fixed plugin")
    need(victim("run", work / "source.toml", "--dir", "third", "--rounds", 200)[0] == 0, "the run with a source")

    sp.run(["touch", c.root / "manifest.json.sha256"], **STRANGER)
    recorded, _ = victim("run", work / "source.toml", "--dir", "fourth", "--rounds", 200, timeout=30)
    print("with a stranger's empty file, the run with a source", "waits for input for ever" if recorded is None else f"exits {recorded}")
    need(sp.run(["cp", "-r", f"{c.root}/published/.", c.root], **STRANGER).returncode == 0, "cp")
    code, saved = night("fifth"); print(f"with his copy of the archive, run exits {code}; it saved the old plugin's bytes: {saved == old}")
    sys.exit(int(recorded is None or (code == 0 and saved != fixed)))
