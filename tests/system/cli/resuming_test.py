"""Submitting under a name that exists resumes that run, or changes nothing."""
# Cores: 1
import contextlib
import os
import signal
import unittest

from support.nights import GRAPH, Nights
from support.agents import eventually, named


class Resuming(Nights):
    def setUp(self):
        self.start(3)

    def assert_resumes(self, *options):
        before = self.status()["run"]
        self.call("submit", self.graph, *options)
        self.assertEqual(self.status()["run"], before)
        self.feed(1000, 1500)
        self.assert_exact(1500)

    def test_a_run_that_is_done_goes_on_to_more_rounds(self):
        self.call("submit", self.graph, "--rounds", 500)
        self.feed(0, 1000)
        eventually(lambda: self.status()["state"] == "done")
        self.assert_resumes("--rounds", 1500)

    def test_a_stopped_run_goes_on_with_a_new_comment_rate_and_pacing(self):
        self.call("submit", self.graph)
        self.feed(0, 1000)
        self.call("stop")
        self.graph.write_text(GRAPH + "# The second night.\n")
        self.assert_resumes("--rate", "max", "--pacing", "greedy")

    def test_options_that_are_left_out_stay_as_they_were(self):
        def options():
            return next(line for line in self.call("status").decode().splitlines() if line.startswith("options: "))
        given = "--retain 4000 --rate 500 --latency 0.05 --pacing greedy --bridge 90s --checkpoint-every 250 --fixed-heads"
        self.call("submit", self.graph, *given.split())
        self.feed(0, 1000)
        self.call("stop")
        self.assertIn("it goes on with --retain 4000", self.attempt("submit", self.graph).stderr)
        self.assertEqual(options(), "options: " + given)
        self.assert_resumes("--retain", "all", "--rate", "max", "--fixed-heads=false")
        self.assertEqual(options(), "options: --retain all --rate max --pacing greedy --bridge 90s --checkpoint-every 250")

    def test_a_run_like_another_goes_on_with_its_own_options(self):
        self.call("submit", self.graph, "--name", "first", "--retain", 4000)
        self.call("submit", "--like", "first", "--name", "second", "--retain", "all")
        self.call("stop", "--run", "second")
        self.call("submit", "--like", "first", "--name", "second")
        self.assertIn(b"options: --retain all", self.call("status", "--run", "second"))

    def test_a_run_that_failed_goes_on(self):
        def has_failed():
            status = self.status()
            node = named(status["nodes"], "sum")
            if node["pid"] and node["round"] == 1032 and status["round"] == 1032 and not status["problems"]:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(node["pid"], signal.SIGSEGV)
            return status["state"] == "failed"
        self.call("submit", self.graph, "--rate", "max")
        self.feed(0, 1000)
        eventually(has_failed)
        self.assert_resumes("--rate", "max")

    def test_another_graph_or_other_feeds_under_the_name_change_nothing(self):
        self.observe("dusk", 500)
        other = self.root / "other.toml"
        other.write_text(GRAPH.replace("seed = 1", "seed = 2"))
        self.assert_refused(self.attempt("submit", other, "--name", "dusk"), "another graph")
        self.assert_refused(self.attempt("submit", self.graph, "--run", "dusk", "--synthetic", 1), "other feeds")
        self.assert_refused(self.attempt("submit", self.graph, "--name", "dusk", "--run", "dawn"), "different runs")
        self.assert_refused(self.attempt("submit", self.graph, "--name", "../dusk"), "letters, digits")
        self.assertEqual(self.states(), {"dusk": "done"})
        self.assert_exact(500)

    def test_giving_up_retention_leaves_what_was_kept_fit_to_export(self):
        self.call("submit", self.graph, "--retain", 4000)
        self.feed_until_trimmed(6000, first=1000)
        self.call("submit", self.graph, "--retain", "all")
        self.feed(6000, 10_000)
        self.await_saved(10_000)
        self.call("stop")
        # Of the 4,000 that were retained, two thirds are promised; see docs/archive.md.
        self.assertLessEqual(self.audited_export("archive").start, 6032 - 4000 // 2)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
