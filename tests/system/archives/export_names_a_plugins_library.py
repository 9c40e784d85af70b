#!/usr/bin/python3
"""A plugin links a shared library, without which its archive cannot be audited. `export` must refuse it by name."""
# Bug: 2519
import sys
from pathlib import Path

from support.lab import Lab, ok, sp, tl

STAGE = """
#include <tidelock/stage.hpp>
int twice(int);
struct S : tidelock::Stage {
  explicit S(const tidelock::Setup&) {}
  void step(const tidelock::Step& s) override { for (int& v : s.ports[0].as<int>()) v = twice(s.round); }
};
TIDELOCK_PLUGIN({.name = "s", .make = tidelock::make<S>})
"""

with Lab() as c:
    (c.root / "l.cpp").write_text("int twice(int x) { return 2 * x; }")
    (c.root / "p.cpp").write_text(STAGE)
    compiler = ["g++", "-std=c++20", "-shared", "-fPIC", f"-I{Path(__file__).resolve().parents[3]}/include"]
    sp.run([*compiler, "l.cpp", "-o", "libmine.so"], cwd=c.root, check=True)
    sp.run([*compiler, "p.cpp", "-L.", "-lmine", f"-Wl,-rpath,{c.root}", "-o", "p.so"], cwd=c.root, check=True)
    c.graph.write_text('plugins = ["p.so"]\n[[node]]\nname = "n"\nstage = "s"\n[[output]]\nname = "o"\nfrom = "n"\n')
    ok(tl("run", c.graph, "--dir", c.root / "c", "--rounds", 100), "run")
    refusal = tl("export", "--dir", c.root / "c", c.root / "a")
    print(refusal.stderr.decode())
    if refusal.returncode != 2 or b"--without-library libmine.so" not in refusal.stderr:
        sys.exit(1)
    ok(tl("export", "--dir", c.root / "c", c.root / "a", "--without-library", "libmine.so"), "export")
    ok(tl("audit", c.root / "a"), "audit")
