"""An output that depends on no feed, and has lost both of its machines."""
import unittest

from support.scenarios import Scenario


class SealedOutput(Scenario):
    def test_it_can_be_read_to_its_end_only_after_the_seal(self):
        self.holds("sealed_output")


if __name__ == "__main__":
    unittest.main(verbosity=2)
