"""Options mean what an astronomer takes them to, or are refused by name."""
# Bug: 1390
# Bug: 1391
# Cores: 1
import unittest

from radio_support.scratch import attempt, tidelock


class PlainOptions(unittest.TestCase):
    def test_a_telescope_is_not_put_on_anothers_site(self):
        pair = "correlator", "--inputs", 2, "--telescope"
        done = attempt(*pair, "MeerKAT")
        self.assertEqual(done.returncode, 2)
        self.assertIn("say where MeerKAT is, with --site", done.stderr)
        self.assertIn(b"site = [-30.7, 21.4", tidelock(*pair, "MeerKAT", "--site=-30.7,21.4"))
        self.assertIn(b"site = [-26.7", tidelock(*pair, "MWA"))

    def test_a_sample_rate_may_have_an_exponent(self):
        plain, short, broken = (attempt("vdif", "--sample-rate", rate, input=b"") for rate in (2048000, "2.048e6", 2.5))
        self.assertEqual((short.returncode, short.stderr), (plain.returncode, plain.stderr))
        self.assertIn("2.5 is no whole number", broken.stderr)


if __name__ == "__main__":
    unittest.main()
