"""Sound bytes in the wrong place."""
import unittest

from support.scenarios import Scenario


class Mixups(Scenario):
    def test_a_record_in_another_rounds_place_is_never_served(self):
        self.holds("misdirected_writes")

    def test_disks_in_the_wrong_machines_lose_nothing(self):
        self.holds("swapped_disks")


if __name__ == "__main__":
    unittest.main(verbosity=2)
