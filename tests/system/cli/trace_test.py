"""`trace` and `status` show what the clocks are doing, and what holds a graph back."""
# Cores: 1
import json
import subprocess
import sys
import unittest

from support.cli import CHAIN, ROOT, Case, tidelock


class Trace(Case):
    def test_a_trace_has_every_node_and_link_and_can_be_plotted(self):
        run = self.start(self.graph(CHAIN), "--synthetic", 1)
        run.wait_for_round(500)
        trace, plot = self.scratch / "trace.jsonl", self.scratch / "plot.png"
        trace.write_bytes(tidelock("trace", "--dir", run.dir, "--seconds", 2))
        heading, *samples = map(json.loads, trace.read_text().splitlines())
        self.assertEqual((heading["nodes"], heading["links"]), (["dish", "sum"], [{"from": 0, "to": 1, "bound": 64}]))
        self.assertEqual({(len(sample["rates"]), len(sample["occupancies"])) for sample in samples}, {(2, 1)})
        self.assertTrue(any(min(sample["rates"]) > 0 for sample in samples))
        subprocess.run([sys.executable, ROOT / "tools/plot_trace.py", trace, "--to", plot], check=True)
        self.assertEqual(plot.read_bytes()[:4], b"\x89PNG")

    def test_links_can_be_left_out_of_a_status_and_traced_seldom(self):
        run = self.start(self.graph(CHAIN), "--synthetic", 1)
        run.wait_for_round(500)
        whole, brief = (json.loads(tidelock("status", "--dir", run.dir, "--json", *more))
                        for more in ([], ["--no-links"]))
        self.assertEqual((len(whole["links"]), brief["links"], len(brief["nodes"])), (1, [], 2))
        self.assertEqual(len(tidelock("trace", "--dir", run.dir, "--seconds", 1, "--every", 9).splitlines()), 2)

    def test_status_names_a_silent_feed(self):
        run = self.start(self.graph(CHAIN))
        run.wait_until(lambda status: (status["held_back_by"] or {}).get("kind") == "feed")
        self.assertIn(b"held back by feed dish, which", tidelock("status", "--dir", run.dir))
        self.assertIn(b"the clock of dish", tidelock("status", "--dir", run.dir))
        self.assertFalse(json.loads(tidelock("status", "--dir", run.dir, "--json"))["nodes"][0]["steering"])


if __name__ == "__main__":
    unittest.main()
