"""tools/check_layers.py refuses what it should."""
# Cores: 1
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


def accepts(files):
    with tempfile.TemporaryDirectory() as root:
        for path, text in files.items():
            Path(root, path).parent.mkdir(parents=True)
            Path(root, path).write_text(text)
        return subprocess.run([sys.executable, ROOT / "tools/check_layers.py", root], capture_output=True).returncode == 0


class Layers(unittest.TestCase):
    def passes(self, path, header):
        return accepts({path: f"#include {header}\n"})

    def test_no_two_headers_define_one_type(self):
        header = "namespace tidelock {\nclass Thing {\n};\n}\n"
        self.assertFalse(accepts({"src/log/a.hpp": header, "src/link/b.hpp": header}))
        self.assertTrue(accepts({"src/log/a.hpp": header, "src/link/b.hpp": header.replace("tidelock", "tidelock::other")}))

    def test_a_folder_includes_only_those_above_it(self):
        self.assertTrue(self.passes("src/node/a.cpp", '"link/b.hpp"'))
        self.assertFalse(self.passes("src/link/a.cpp", '"node/b.hpp"'))
        self.assertTrue(self.passes("src/linux/network/a.cpp", '"linux/os/b.hpp"'))
        self.assertFalse(self.passes("src/linux/os/a.cpp", '"linux/network/b.hpp"'))
        self.assertFalse(self.passes("stages/mine/a.cpp", '"core/b.hpp"'))

    def test_the_coordinators_roles_keep_their_order_and_are_joined_up_last(self):
        self.assertTrue(self.passes("src/coordinator/runs/a.cpp", '"coordinator/logs/b.hpp"'))
        self.assertFalse(self.passes("src/coordinator/logs/a.cpp", '"coordinator/runs/b.hpp"'))
        self.assertTrue(self.passes("src/agent/a.cpp", '"agent/cell/b.hpp"'))
        self.assertFalse(self.passes("src/agent/cell/a.cpp", '"agent/b.hpp"'))

    def test_radio_stands_on_the_runtime_and_not_the_other_way(self):
        self.assertTrue(self.passes("radio/cli/a.cpp", '"client/b.hpp"'))
        self.assertFalse(self.passes("src/cli/observe/a.cpp", '"radio/cli/b.hpp"'))
        self.assertFalse(self.passes("radio/stages/a.cpp", '"core/b.hpp"'))
        self.assertFalse(self.passes("radio/stages/a.cpp", '"radio/correlator/b.hpp"'))
        self.assertFalse(self.passes("radio/correlator/a.cpp", '"linux/os/b.hpp"'))

    def test_protocols_include_no_system_header(self):
        self.assertTrue(self.passes("src/linux/a.cpp", "<unistd.h>"))
        self.assertFalse(self.passes("src/log/a.cpp", "<unistd.h>"))
        self.assertFalse(self.passes("src/log/a.cpp", "<thread>"))


if __name__ == "__main__":
    unittest.main()
