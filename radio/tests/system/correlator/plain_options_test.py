"""Options mean what an astronomer takes them to, or are refused by name."""
# Bug: 1390
# Bug: 1391
# Bug: 2513
# Bug: 2514
# Cores: 1
import unittest

from radio_support.scratch import Scratch, attempt, tidelock


class PlainOptions(Scratch):
    def test_a_telescope_is_not_put_on_anothers_site(self):
        pair = "correlator", "--inputs", 2, "--telescope"
        done = attempt(*pair, "MeerKAT")
        self.assertEqual(done.returncode, 2)
        self.assertIn("say where MeerKAT is, with --site", done.stderr)
        self.assertIn(b"site = [-30.7, 21.4", tidelock(*pair, "MeerKAT", "--site=-30.7,21.4"))
        self.assertIn(b"site = [-26.7", tidelock(*pair, "MWA"))

    def test_a_real_layout_has_no_default_site_start_or_ut1(self):
        layout, iers = self.folder / "layout", self.folder / "finals2000A.all"
        layout.write_text("name east north up\nLovell 0 0 0\nb 300 40 1\n")
        iers.write_text("".join(f"27 3 {day} {61464 + day}.00 P  0.100000 0.000031  0.300000 0.000025  P-0.2500000\n"
                                for day in (1, 2)))
        needed = {"--site": "53.2,-2.3", "--start": "2027-03-01T14:00", "--iers": iers}
        for left_out in needed:
            done = attempt("correlator", "--layout", layout, "--telescope", "MWA",
                           *(f"{option}={value}" for option, value in needed.items() if option != left_out))
            self.assertEqual((done.returncode, [option for option in needed if option in done.stderr]), (2, [left_out]))
        whole = "correlator", "--layout", layout, *(f"{option}={value}" for option, value in needed.items())
        graph = tidelock(*whole)
        self.assertIn(b"dut1 = -0.25\npolar_motion = [0.1, 0.3]\n", graph)
        tidelock("correlator", "--layout", layout, "--simulate")

        layout.write_text("# Jodrell Bank\n" + layout.read_text())
        self.assertIn("--ignore-notes", attempt(*whole).stderr)
        self.assertEqual(tidelock(*whole, "--ignore-notes"), graph)

    def test_a_sample_rate_may_have_an_exponent(self):
        plain, short, broken = (attempt("vdif", "--sample-rate", rate, input=b"") for rate in (2048000, "2.048e6", 2.5))
        self.assertEqual((short.returncode, short.stderr), (plain.returncode, plain.stderr))
        self.assertIn("2.5 is no whole number", broken.stderr)


if __name__ == "__main__":
    unittest.main()
