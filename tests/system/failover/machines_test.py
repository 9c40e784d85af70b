"""Killed, frozen and lost machines, under real clients."""
import unittest

from support.scenarios import Scenario


class Machines(Scenario):
    def test_work_and_logs_move_and_second_copies_come_back(self):
        self.holds("machines")


if __name__ == "__main__":
    unittest.main(verbosity=2)
