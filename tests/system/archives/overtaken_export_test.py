"""An export that is slower than trimming."""
import unittest

from support.scenarios import Scenario


class OvertakenExport(Scenario):
    def test_it_says_why_and_leaves_no_archive(self):
        self.holds("overtaken_export")

    def test_with_the_full_key_its_rounds_wait_for_it(self):
        self.holds("slow_export")


if __name__ == "__main__":
    unittest.main(verbosity=2)
