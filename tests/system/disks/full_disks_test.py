"""Full disks, under real clients."""
import unittest

from support.scenarios import Scenario


class FullDisks(Scenario):
    def test_input_is_refused_with_a_reason_until_there_is_room(self):
        self.holds("full_disks")


if __name__ == "__main__":
    unittest.main(verbosity=2)
