#!/usr/bin/env python3
"""Promise (audits.md): if a replay's graph "differs only in its plugins' code, it starts from the run's checkpoint", and "parameters that
the graph leaves out get the new code's fallbacks".

Steps: a plugin gets one more parameter, whose fallback leaves its bytes as they were. `replay --graph`, with the very same text beside the
new plugin, and `--from 2000`, exits 0. Its stages have started new, and every round differs from what the graph gives.
With the argument `plugin` the same file is given as `--plugin`, and with `same` it has no new parameter; then every round is right."""
# Bug: 620
import sys
sys.dont_write_bytecode = True
from support.lab import *

STAGE = """#include <tidelock/stage.hpp>
struct Total : tidelock::Stage {
  explicit Total(const tidelock::Setup& setup) : total(setup.port_bytes[0] / 4) {}
  void step(const tidelock::Step& step) override {
    const auto in = step.inputs[0].as<std::uint32_t>();
    const auto out = step.ports[0].as<std::uint32_t>();
    for (std::size_t i = 0; i < in.size(); ++i) out[i] = total[i] += in[i];
  }
  void state(tidelock::State& state) override { state(total); }
  std::vector<std::uint32_t> total;
};
TIDELOCK_PLUGIN({.name = "total", .inputs = {1, 1}, .ports = {1, 1}, %s .make = tidelock::make<Total>})
"""
NEW = '.params = {{.name = "verbose", .fallback = std::int64_t{0}, .min = 0, .max = 1}},' * ("same" not in sys.argv)
with Lab() as c:
    text = 'plugins = ["total.so"]\n' + GRAPH.replace('stage = "mix"\nparams = { seed = 1 }', 'stage = "total"')
    (fixed := c.root / "fixed").mkdir()
    for folder, params, level in (c.root, "", "-O0"), (fixed, NEW, "-O1"):
        (folder / "g.toml").write_text(text)
        need(sp.run(["c++", "-std=c++20", level, "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", folder / "total.so"],
                    input=(STAGE % params).encode()).returncode == 0, "c++")
    need(c.run("--synthetic", 1, "--rounds", 3000, "--checkpoint-every", 500, wait=False).wait(120) == 0, "run")
    right = tl("reference", fixed / "g.toml", "--synthetic", 1, "--rounds", 3000, "--output", "out").stdout
    need(len(right) == 3000 * F and right == c("read", "out").stdout, "the new plugin gives other bytes")

    how = ["--plugin", fixed / "total.so"] if "plugin" in sys.argv else ["--graph", fixed / "g.toml"]
    replay = c("replay", "--name", "r", "--from", 2000, *how); need(replay.returncode == 0, replay.stderr)
    print("replay:", replay.stdout.decode(), replay.stderr.decode())
    got = c("read", "--run", "r", "out", "--from", 2000).stdout
    wrong = sum(got[i * F:(i + 1) * F] != right[(2000 + i) * F:(2001 + i) * F] for i in range(1000))
    print(wrong, "of its 1000 rounds are not what the graph gives")
    sys.exit(int(wrong > 0))
