"""A sync that fails once, and would succeed if it were tried again."""
import unittest

from support.scenarios import Scenario


class FailedSync(Scenario):
    def test_the_agent_stops_and_nothing_is_lost(self):
        self.holds("failed_sync")


if __name__ == "__main__":
    unittest.main(verbosity=2)
