"""What an operator sees while things fail: the events, the terminal view and the page."""
import importlib.util
import json
import re
import shutil
import subprocess
import unittest

from support.watching import PROGRAM, WatchedRun, eventually, get

HAS_BROWSER = shutil.which("chromedriver") and importlib.util.find_spec("selenium")


class Views(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(WatchedRun())

    def test_events_outlive_the_coordinator_that_saw_them(self):
        def told():
            return "\n".join(event["text"] for event in self.cluster.status()["events"])

        self.cluster.kill("nodes", "hop1")
        eventually(lambda: "node hop1 died" in told() and "back where it was" in told())
        saved = self.cluster.status()["round"]
        eventually(lambda: self.cluster.status()["round"] > saved + 400)  # Events reach etcd a moment later.
        coordinator = self.cluster.status()["coordinator"]
        self.cluster.kill("machines", coordinator)
        eventually(lambda: f"{coordinator} went down" in told() and "node hop1 died" in told())

    def test_the_terminal_view_fits_the_screen_and_gives_it_back(self):
        def tmux(*words):
            return subprocess.check_output(["tmux", "-u", "-S", self.cluster.folder / "tmux", *words], text=True)

        command = f"trap : INT; {PROGRAM} status --dir {self.cluster.dir} --watch; echo exit code $?; sleep 600"
        tmux("-f", "/dev/null", "new-session", "-d", "-x", "70", "-y", "18", "sh", "-c", command)
        self.addCleanup(tmux, "kill-server")
        self.cluster.kill("nodes", "hop1")
        screen = eventually(lambda: "1 rewinds" in (text := tmux("capture-pane", "-p")) and "back where" in text and text)
        self.assertRegex(screen, r"(?s)\Achain: running, round \d+, \d+ rounds/s.*The fullest links\n.* of 64")
        self.cluster.call("submit", self.cluster.graph, "--name", "west")
        eventually(lambda: re.search(r"(?s)\Achain: running.*Other runs.*\n +west +running", tmux("capture-pane", "-p")))
        self.cluster.call("stop", "--run", "west")
        self.cluster.call("delete", "--run", "west")
        self.cluster.await_blame("hop2", lambda: tmux("capture-pane", "-p"))
        tmux("send-keys", "C-c")
        self.assertNotIn("fullest", eventually(lambda: "exit code 0" in (text := tmux("capture-pane", "-p")) and text))

    def open_browser(self):
        if not HAS_BROWSER:
            self.skipTest("needs chromium-driver and python3-selenium")
        from selenium import webdriver
        options = webdriver.ChromeOptions()
        for flag in ("--headless", "--no-sandbox", "--no-proxy-server"):
            options.add_argument(flag)
        browser = self.enterContext(webdriver.Chrome(options=options))

        def page():
            return browser.execute_script("return document.body.innerText")

        def shows(text):
            eventually(lambda: text in page())

        return browser, page, shows

    def test_a_graph_of_very_many_links_is_shown_and_measured_by_its_stages(self):
        graph, side = self.cluster.folder / "turn.toml", range(48)
        graph.write_text("\n".join([
            "name = 'turn'\nrate = 20\ndefaults.frame = 4\n[[output]]\nname = 'out'\nfrom = 'mix0'",
            *(f"[[node]]\nname = '{stage}{i}'\nstage = '{stage}'\nparams.seed = 1" for stage in ("noise", "mix") for i in side),
            *(f"[[link]]\nfrom = 'noise{i}'\nto = 'mix{j}'" for i in side for j in side)]))
        self.cluster.call("submit", graph)
        browser, _, shows = self.open_browser()
        browser.get(self.cluster.page)
        shows("96 nodes, 2,304 links; the worst of each stage")
        brief, whole = (eventually(lambda: json.load(get(f"{self.cluster.page}/{name}.json"))) for name in ("page", "status"))
        self.assertEqual([(link["from"], link["to"]) for link in brief["links"]], [("48 x noise", "48 x mix")])
        self.assertEqual(len(whole["links"]), 2304)

        def bounds():
            text = "".join(get(each["page"] + "/metrics").read().decode() for each in self.cluster.status()["machines"])
            return re.findall(r'link_bound_frames{run="turn",from="noise\d+",to_stage="mix"} (\d+)', text)
        eventually(lambda: bounds() == [str(48 * 64)] * 48)

    def test_the_page_shows_a_failure_and_outlives_its_agent(self):
        browser, page, shows = self.open_browser()
        browser.get(self.cluster.status()["machines"][1]["page"])  # Unlike m0's, this port does not come back.
        shows("4 nodes, 3 links")
        self.cluster.kill("nodes", "hop1")
        shows("node hop1 died")
        self.assertEqual([entry for entry in browser.get_log("browser") if entry["source"] != "network"], [])
        self.cluster.kill("machines", "m1")
        shows("m1 came back")
        shows("Nothing: it is on schedule.")
        self.cluster.await_blame("hop2", page)

    def test_the_page_lists_the_runs_shows_the_chosen_one_and_says_when_etcd_is_lost(self):
        browser, page, shows = self.open_browser()
        self.cluster.add_runs()
        browser.get(self.cluster.page)
        shows("west running\nsaved round")
        shows("2 of 3 under way")
        browser.find_element("link text", "dusk").click()
        shows("dusk done\nsaved round\n77")
        self.cluster.call("delete", "--run", "dusk")
        shows("west running\nsaved round")
        shows("2 of 2 under way")
        self.assertNotIn("tidelock recover", page())
        self.cluster.lose_etcd()
        shows("waits for recovery")
        self.cluster.call("recover", "--machines", 3)
        shows("west running")
        self.assertNotIn("tidelock recover", page())


if __name__ == "__main__":
    unittest.main()
