"""Flipped bits and torn tails in logs and checkpoints."""
import unittest

from support.scenarios import Scenario


class Damage(Scenario):
    def test_damage_to_one_copy_is_mended_and_never_read(self):
        self.holds("damage")

    def test_the_scrub_looks_beneath_the_page_cache(self):
        self.holds("rot")


if __name__ == "__main__":
    unittest.main(verbosity=2)
