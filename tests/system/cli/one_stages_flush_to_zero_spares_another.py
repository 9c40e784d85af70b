#!/usr/bin/python3
"""Promise (D4, A1, A8): `reference` gives the bytes that a cluster does, and the audit of a sound run never says `different`.

One stage turns on flush-to-zero in its constructor, as signal processing often does. It repeats exactly, and `verify-stage` passes it. Another node, which keeps every rule, has denormal floats.
On a cluster each has a process of its own. `reference` and the audit of an archive run both in one thread, so the second has other bytes, and the audit blames it. With FTZ=0 all agree.

Cause: nothing saves and restores the floating-point environment around a stage that shares its thread (src/graph/reference_run.cpp)."""
# Bug: 926
import sys
sys.dont_write_bytecode = True
from support.lab import *
import platform
sys.path.insert(0, str(Path(T).parent / "python"))
try: import tidelock; tidelock.connect
except (ImportError, AttributeError): sys.exit(77)
if platform.machine() != "x86_64": sys.exit(77)

SOURCE = """#include <tidelock/stage.hpp>
#include <xmmintrin.h>
struct Fast : tidelock::Stage {
  explicit Fast(const tidelock::Setup& setup) { if (setup.get("ftz")) _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON); }
  void step(const tidelock::Step& step) override { for (float& out : step.ports[0].as<float>()) out = step.round; }
};
struct Decay : tidelock::Stage {
  explicit Decay(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override { level = step.round % 200 ? level / 2 : 1; for (float& out : step.ports[0].as<float>()) out = level; }
  void state(tidelock::State& state) override { state(level); }
  float level = 1;
};
TIDELOCK_PLUGIN({.name = "fast", .params = {{.name = "ftz"}}, .make = tidelock::make<Fast>}, {.name = "decay", .make = tidelock::make<Decay>})"""
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config"); (c.root / "stages.cpp").write_text(SOURCE)
    graph = tidelock.Graph("g", rate=5000, frame=64, plugins=[tidelock.build_plugin(c.root / "stages.cpp")])
    graph.output("out", graph.node("decay", "decay", [graph.node("fast", "fast", ftz=int(os.environ.get("FTZ", 1)))])); graph.save(c.graph)
    c.at = ["--dir", c.root / "night"]; need(tl("run", c.graph, *c.at, "--rounds", 3000, timeout=120).returncode == 0, "run"); need(c("export", c.root / "archive").returncode == 0, "export")
    is_same = c("read", "out").stdout == graph.reference("out", 3000).tobytes(); audit = tl("audit", c.root / "archive")
    verified = tl("verify-stage", c.graph).returncode; print(f"verify-stage exits {verified}; reference agrees: {is_same}; the archive's audit: {audit.stdout.decode().strip()}")
    sys.exit(int(not is_same or audit.returncode != 0 or verified != 0))
