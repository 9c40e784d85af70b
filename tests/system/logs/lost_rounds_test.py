"""Rounds of which every copy is damaged."""
import unittest

from support.scenarios import Scenario


class LostRounds(Scenario):
    def test_lost_rounds_are_named_exactly_and_the_rest_stay_readable(self):
        self.holds("every_copy")

    def test_the_graph_never_runs_past_lost_input(self):
        self.holds("lost_input")

    def test_damage_to_the_last_acknowledged_rounds_is_not_taken_for_a_torn_tail(self):
        self.holds("lost_tail")


if __name__ == "__main__":
    unittest.main(verbosity=2)
