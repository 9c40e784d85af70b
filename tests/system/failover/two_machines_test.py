"""The least cluster."""
import unittest

from support.scenarios import Scenario


class TwoMachines(Scenario):
    def test_one_machine_alone_acknowledges_nothing(self):
        self.holds("two_machines")


if __name__ == "__main__":
    unittest.main(verbosity=2)
