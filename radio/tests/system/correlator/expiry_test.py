"""A run that would outlast its delay model is refused. One with no end that loses nothing by it says so when it is
submitted, and again before the model ends. There it fails, and so does a guest."""
# Bug: 2721
# Cores: 1
import re
import unittest

from radio_support.scratch import Scratch, attempt, eventually, tidelock
from support.watching import get

WARNING = "the delay model ends at round"


class Expiry(Scratch):
    def test_it_is_told_in_time_and_only_of_a_run_that_gets_that_far(self):
        self.design("--inputs", 2, "--channels", 8, "--bandwidth", 64000, "--integration", 8, "--days", 1)
        whole = self.folder / "whole.toml"
        whole.write_text(self.graph.read_text())
        self.graph.write_text(re.sub(r"expires = \d+", "expires = 1000", whole.read_text()))
        run = self.start("--rate", "max")

        def feed(first, end):
            for name in "ant0", "ant1":
                tidelock("feed", "--dir", run.dir, name, "--from", first, input=bytes(256 * (end - first)))

        def alerted():
            metrics = get(run.status()["machines"][0]["page"].rstrip("/") + "/metrics").read().decode()
            return re.findall(r"\ntidelock_expiring\S* (\d)", metrics)

        feed(0, 500)
        run.wait_for_round(500)
        run.wait_until(lambda status: not status["problems"])
        eventually(lambda: alerted() == ["0"], ignoring=OSError)
        feed(500, 800)
        run.wait_until(lambda status: any(f"{WARNING} 1000" in problem for problem in status["problems"]))
        eventually(lambda: alerted() == ["1"], ignoring=OSError)

        def said(name, *options):
            done = attempt("submit", whole, "--dir", run.dir, "--name", name, *options)
            self.assertEqual(done.returncode, 0, done.stderr)
            return done.stderr
        day = 500 * 86400
        self.assertIn(f"{WARNING} {day} (2027-01-02T00:00:00 UTC)", said("endless"))
        self.assertNotIn(WARNING, said("short", "--rounds", day))

        def refused(*options):
            done = attempt("submit", whole, "--dir", run.dir, "--name", "long", *options)
            self.assertEqual(done.returncode, 2)
            self.assertIn(f"--rounds {day} or fewer, or write the graph with more --days", done.stderr)
        refused("--rounds", day + 1)
        (self.folder / "layout").write_text("a 0 0 0\nb 10 0 0\n")
        whole.write_bytes(tidelock("correlator", "--layout", self.folder / "layout", "--site=-30,21", "--dut1=0",
                                   "--days=1", "--start=2027-01-01T00:00", "--channels=8", "--bandwidth=64e3"))
        refused("--retain", 1000)
        said("real", "--retain", 1000, "--rounds", day)

    def test_a_guest_with_no_end_fails_where_its_model_ends(self):
        array = "--inputs", 2, "--channels", 8, "--bandwidth", 64000
        self.design(*array, "--integration", 8, "--days", 1)
        guest = self.folder / "guest.toml"
        guest.write_text(re.sub(r"expires = \d+", "expires = 1000", self.graph.read_text()))
        run = self.start("--rate", "max", "--name", "sky")
        tidelock("submit", guest, "--dir", run.dir, "--name", "guest", "--feeds-of", "sky")
        for name in "ant0", "ant1":
            tidelock("feed", "--dir", run.dir, "--run", "sky", name, input=bytes(256 * 3000))
        followed = attempt("read", "--dir", run.dir, "--run", "guest", "visibilities", "--follow")
        self.assertEqual(followed.returncode, 1)
        self.assertIn(f"{WARNING} 1000", followed.stderr)
        tidelock("read", "--dir", run.dir, "--run", "guest", "visibilities", "--to", 1000)
        tidelock("read", "--dir", run.dir, "--run", "sky", "visibilities", "--follow", "--to", 2000)


if __name__ == "__main__":
    unittest.main()
