#!/usr/bin/env python3
"""Promise (audits.md: `audit --plugin` is to "see whether a fixed plugin changes anything"; A2, A4): a false `identical` is the
one thing that an audit must never give.

Steps: a plugin has a parameter with a fallback, and the graph leaves it out. The fix corrects that fallback. The same graph file
with the fixed plugin gives other bytes in nearly every round, and `audit ARCHIVE --plugin` says `different`. But
`audit --plugin` on the cluster says `identical`, "with other code for a plugin", and `replay --plugin` saves the old bytes.
With the argument `step` the same fix is made in the step function, and all three agree."""
# Bug: 524
import sys
sys.dont_write_bytecode = True
from support.lab import *

STAGE = """#include <tidelock/stage.hpp>
struct Gain : tidelock::Stage {
  explicit Gain(const tidelock::Setup& setup) : gain(setup.get("gain")) {}
  void step(const tidelock::Step& step) override {
    const auto in = step.inputs[0].as<std::uint32_t>();
    const auto out = step.ports[0].as<std::uint32_t>();
    for (std::size_t i = 0; i < in.size(); ++i) out[i] = in[i] * (gain + EXTRA);
  }
  void state(tidelock::State&) override {}
  std::uint32_t gain;
};
TIDELOCK_PLUGIN({.name = "gain", .inputs = {1, 1}, .ports = {1, 1},
                 .params = {{.name = "gain", .fallback = std::int64_t{FALLBACK}, .min = 0, .max = 99}},
                 .make = tidelock::make<Gain>})
"""
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    text = 'plugins = ["gain.so"]\n' + GRAPH.replace('stage = "mix"\nparams = { seed = 1 }', 'stage = "gain"')
    (c.root / "fixed").mkdir()
    for folder, fallback, extra in (c.root, 3, 0), (c.root / "fixed", *((3, 2) if "step" in sys.argv else (5, 0))):
        (folder / "g.toml").write_text(text)
        need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", f"-DFALLBACK={fallback}", f"-DEXTRA={extra}", "-xc++", "-",
                     "-o", folder / "gain.so"], input=STAGE.encode()).returncode == 0, "c++")
    need(c.run("--synthetic", 1, "--rounds", 1000, wait=False).wait(60) == 0, "run")
    fixed = ["--plugin", c.root / "fixed/gain.so"]
    right = tl("reference", c.root / "fixed/g.toml", "--synthetic", 1, "--rounds", 1000, "--output", "out").stdout
    need(len(right) == 1000 * F and right != c("read", "out").stdout, "the fix changes nothing")
    need(c("export", c.root / "archive").returncode == 0, "export")

    print("of the archive:", tl("audit", c.root / "archive", *fixed).stdout.decode().splitlines())
    audit = c("audit", *fixed); print("on the cluster:", audit.stdout.decode().splitlines())
    replay = c("replay", "--name", "r", *fixed)
    is_right = replay.returncode != 0 or c("read", "--run", "r", "out").stdout == right
    print(f"replay exits {replay.returncode}, and has the fixed plugin's bytes: {is_right}")
    sys.exit(0 if audit.returncode != 0 and is_right else 1)
