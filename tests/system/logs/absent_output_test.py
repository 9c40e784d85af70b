"""An output whose two machines are gone."""
import unittest

from support.scenarios import Scenario


class AbsentOutput(Scenario):
    def test_the_graph_does_not_wait_for_what_it_can_compute_again(self):
        self.holds("absent_output")


if __name__ == "__main__":
    unittest.main(verbosity=2)
