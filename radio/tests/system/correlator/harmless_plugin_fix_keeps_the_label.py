#!/usr/bin/python3
"""Promise (A1, A2, docs/audits.md): `audit --plugin` shows "whether a fixed plugin changes anything", and names the first node to differ:
one that "had the same inputs as before, and wrote other bytes".

Steps: a correlator has a stage of its user's. The plugin is rebuilt, and now declares `frequency`, which [defaults.params] has for all who
ask. Its bytes are the same. `audit --plugin` of the run and of its archive both say "different: node label is the first to differ, in
round 0", of a built-in stage that was not touched. A real difference in the plugin's bytes is hidden behind the same verdict. And `ms` refuses
the night's visibilities with the unchanged graph file. With the argument `own` the new parameter has a name that the graph does not
use, and both say identical.

Cause: graph/graph_file.cpp, fill_in_checksum (722), sums every parameter that a stage declares and [defaults.params] has. So the
checksum, which the label puts in every frame, depends on the stages' code and not only on the file."""
# Bug: 820
from support.lab import *

STAGE = """#include <cstring>
#include <tidelock/stage.hpp>
struct Pass : tidelock::Stage {
  explicit Pass(const tidelock::Setup&) {}
  void step(const tidelock::Step& step) override {
    for (const auto& port : step.ports) std::memcpy(port.data, step.inputs[0].data, port.size);
  }
};
TIDELOCK_PLUGIN({.name = "pass", .inputs = {1, 1}, .ports = {1}, %s .make = tidelock::make<Pass>})
"""
NEW = '.params = {{"%s", tidelock::Kind::real, 0.0}},' % ("verbosity" if "own" in sys.argv else "frequency")
with Lab() as c:
    os.environ["XDG_CONFIG_HOME"] = str(c.root / "config")
    if tl("correlator", "--help").returncode != 0: sys.exit(77)
    (fixed := c.root / "fixed").mkdir()
    for folder, params in (c.root, ""), (fixed, NEW):
        need(sp.run(["c++", "-std=c++20", "-shared", "-fPIC", "-Iinclude", "-xc++", "-", "-o", folder / "pass.so"],
                    input=(STAGE % params).encode()).returncode == 0, "c++")
    graph = tl("correlator", "--inputs", 2, "--channels", 8, "--bandwidth", 128e3, "--radius", 20, "--integration", 64, "--simulate",
               "--plugin", c.root / "pass.so", "--voltage-stage", "pass"); need(graph.returncode == 0, graph.stderr)
    c.graph.write_bytes(graph.stdout)
    need(c.run("--rounds", 1000, "--rate", "max", wait=False).wait(120) == 0, "run")
    need(c("export", c.root / "archive").returncode == 0, "export")
    verdicts = [c("audit", "--plugin", fixed / "pass.so", timeout=120), tl("audit", c.root / "archive", "--plugin", fixed / "pass.so", timeout=120)]
    for verdict in verdicts: print("audit: exit", verdict.returncode, verdict.stdout.decode().strip() or verdict.stderr)
    need(all(verdict.stdout for verdict in verdicts), "no verdict")
    output = c("read", "visibilities").stdout
    shutil.copy(fixed / "pass.so", c.root / "pass.so")
    written = tl("ms", c.graph, "--to", c.root / "sky.ms", input=output); print("ms: exit", written.returncode, written.stderr.decode().strip())
    sys.exit(int(any(not verdict.stdout.startswith(b"identical") for verdict in verdicts)))
