"""Builds the correlator with clang, tuned for this CPU, and holds it to the digests that gcc's build is held to."""
# Cores: 1
import subprocess
import tempfile
import unittest
from pathlib import Path

from radio_support.scratch import ROOT


class Clang(unittest.TestCase):
    def test_clang_gives_the_same_bits(self):
        sources = [*(ROOT / "radio/stages").rglob("*.cpp"), ROOT / "radio/tests/unit/same_bits_test.cpp"]
        with tempfile.TemporaryDirectory() as folder:
            program = Path(folder) / "same_bits"
            subprocess.run(["clang++", "-std=c++20", "-O3", "-march=native", "-ffp-contract=off", f"-I{ROOT}/include",
                            f"-I{ROOT}", *sources, "-lgtest", "-lgtest_main", "-o", program], check=True)
            report = subprocess.run([program], capture_output=True, text=True)
        self.assertEqual(report.returncode, 0, report.stdout)
        self.assertIn("OK ] Kernels/SameBits.FromTheFilterBank/scalar", report.stdout)


if __name__ == "__main__":
    unittest.main()
