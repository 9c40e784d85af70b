"""A night on packets, with no option for it: a dead antenna is flagged and named, and an early submission is no lag."""
# Cores: 4
import os
import re
import subprocess
import time
import unittest
import urllib.request

from radio_support.scratch import PROGRAM, Scratch, named, tidelock


class Defaults(Scratch):
    def test_only_a_live_receivers_antenna_is_flagged_and_within_a_second(self):
        live = "tidelock receive --listen {239.1.0.1+input}:7148 --sender 10.8.0.1"
        for source, options, seconds in ((live, [], 1), (live + " --hold=90", [], 1), (live + " --hold $HOLD", [], 1),
                                         (live, ["--flag-silent", 3], 3), (live, ["--flag-silent", 0], 0),
                                         ("tidelock receive --pcap {input}.pcap", [], 0), ("tidelock sky", [], 0)):
            graph = tidelock("correlator", "--inputs", 2, "--control", "--source", source, *options).decode()
            self.assertEqual(float(re.search(r"flag_silent = ([\d.]+)", graph)[1]), seconds, source)

    def test_a_dead_antenna_is_flagged_and_named_and_the_wait_for_the_start_is_no_lag(self):
        group, start = f"239.79.{os.getpid() & 255}", int(time.time()) + 15
        self.design("--inputs", 3, "--channels", 8, "--bandwidth", 64000, "--integration", 128, "--radius", 20,
                    "--start", time.strftime("%FT%T", time.gmtime(start)), "--source",
                    f"tidelock receive --listen {{{group}.1+input}}:7148 --interface lo --station 0 --hold 5")
        cluster = self.start()
        time.sleep(max(0, start - time.time()))
        digitisers = []
        for index in range(3):
            words = [PROGRAM, "digitise", self.graph, "--to", f"{group}.{1 + index}:7148", "--interface", "lo"]
            digitisers.append(self.enterContext(subprocess.Popen(words, stdin=self.enterContext(open("/dev/zero")))))
            self.addCleanup(digitisers[-1].kill)
        status = cluster.wait_until(lambda status: status["round"] > 1000 and not status["problems"])
        since_the_start_s = status["unix_ms"] / 1000 - start
        self.assertAlmostEqual(status["lag_s"], since_the_start_s - status["round"] / status["scheduled_rate"], delta=1)

        digitisers[1].kill()
        behind_s = []

        def is_named(seen):
            behind_s.append((named(seen["inputs"], "ant0")["acked"] - named(seen["inputs"], "ant1")["acked"])
                            / seen["scheduled_rate"])
            return "feed ant1 is silent, while others get samples" in seen["problems"]

        status = cluster.wait_until(is_named)
        self.assertLess(max(behind_s), 1)
        cluster.wait_for_round(named(status["inputs"], "ant0")["acked"] + 5000)
        status = cluster.wait_until(lambda seen: [one["name"] for one in seen["inputs"] if one["silent"]] == ["ant1"])
        self.assertGreater(named(status["inputs"], "ant1")["flagged"], 5000)
        page = status["machines"][0]["page"] + "/metrics"
        cluster.wait_until(lambda _: b'feeds="ant1"} 1' in urllib.request.urlopen(page).read())


if __name__ == "__main__":
    unittest.main()
