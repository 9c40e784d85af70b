"""docs/tutorial-discovery.md runs as it is written, and finds the pulse that it has planted."""
# Cores: 1
import os
import re
import shutil
import subprocess
import sys
import unittest

from radio_support.scratch import BUILD, ROOT, Scratch


class Discovery(Scratch):
    def test_a_pulse_is_found_pinned_audited_resolved_and_exported(self):
        script = "".join(re.findall(r"```python\n(.*?)```", (ROOT / "docs/tutorial-discovery.md").read_text(), re.S))
        for name in ("beamformer", "zoom"):
            shutil.copy(ROOT / f"radio/examples/{name}/{name}.cpp", self.folder)
        environment = os.environ | {"PYTHONPATH": str(BUILD / "python"), "PATH": f"{BUILD}:{os.environ['PATH']}",
                                    "XDG_CONFIG_HOME": str(self.folder)}
        printed = subprocess.check_output([sys.executable, "-c", script], cwd=self.folder, env=environment, text=True, timeout=300)
        self.assertRegex(printed, r"a pulse in channel 5 at 14:00:02\.250")
        self.assertRegex(printed, r"identical\nrounds \d+ up to \d+ of run night, from its checkpoint at round 2000")
        self.assertIn("the line is at channel 5.25\n", printed)
        self.assertIn("the referee finds it identical", printed)


if __name__ == "__main__":
    unittest.main()
