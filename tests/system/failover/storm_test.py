"""Overlapping faults of every kind."""
import unittest

from support.scenarios import Scenario


class Storm(Scenario):
    def test_every_promise_holds_through_overlapping_faults(self):
        self.holds("storm")


if __name__ == "__main__":
    unittest.main(verbosity=2)
