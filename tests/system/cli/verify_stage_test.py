"""`verify-stage` finds what repeats within one process, and not in the next."""
# Cores: 1
import subprocess
import tempfile
import unittest
from pathlib import Path

from support.program import ROOT, attempt

STAGE = """
#include <unistd.h>
#include <tidelock/stage.hpp>

struct Odd : tidelock::Stage {
  explicit Odd(const tidelock::Setup& setup) : fault(setup.get<std::string>("fault")) {}
  void step(const tidelock::Step& step) override {
    const unsigned extra = fault == "pid" ? getpid() : fault == "handle" ? held.owner == getpid() : 0;
    step.ports[0].as<unsigned>()[0] = step.round + extra + (fault == "pointer" ? *held.seven : 0);
  }
  void state(tidelock::State& state) override { state(held); }

  std::string fault;
  struct {
    int owner = getpid();
    const int* seven = new int(7);
  } held;
};
TIDELOCK_PLUGIN({.name = "odd", .params = {{"fault", tidelock::Kind::text}}, .make = tidelock::make<Odd>})
"""
GRAPH = """plugins = ["odd.so"]
node = [{name = "a", stage = "odd", params = {fault = "%s"}}, {name = "b", stage = "mix", params = {seed = 1}}]
link = [{from = "a", to = "b", frame = 4}]
output = [{name = "out", from = "b"}]
"""


class VerifyStage(unittest.TestCase):
    def test_a_second_process_must_repeat_the_first_and_take_over_its_state(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", f"-I{ROOT}/include", "-xc++", "-", "-o",
                        folder / "odd.so"], input=STAGE.encode(), check=True)

        def verify(fault, *options):
            (folder / "graph.toml").write_text(GRAPH % fault)
            done = attempt("verify-stage", folder / "graph.toml", *options)
            return f"{done.returncode} {done.stdout.decode()}{done.stderr}"
        self.assertRegex(verify("none"), "^0 deterministic")
        self.assertRegex(verify("pid"), "^1 .*node 'a'.*, round 0: its output differs in another process")
        self.assertRegex(verify("handle"), "^1 .*node 'a'.*, round 1001: its output differs in another process")
        self.assertRegex(verify("pointer"), "(?s)^1 .*keep no pointer in the state")
        self.assertRegex(verify("pid", "--stage", "mix"), "^0 deterministic")


if __name__ == "__main__":
    unittest.main()
