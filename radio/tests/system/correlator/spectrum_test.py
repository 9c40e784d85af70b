"""The astronomer's page shows what the correlator is saving."""
import importlib.util
import json
import shutil
import subprocess
import unittest
import urllib.error
import urllib.request

import numpy as np

from radio_support.scratch import PROGRAM, Scratch, eventually, tidelock


def get(url, **headers):
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(url, headers=headers), timeout=10)


class Spectrum(Scratch):
    def setUp(self):
        super().setUp()
        (self.folder / "gains").write_text("ant0 4 2\nant1 8 100\n")
        self.design("--inputs", 3, "--channels", 16, "--integration", 400, "--centre", "170,-50", "--gains", self.folder / "gains")
        cluster, sky = self.start(), self.write_sky([])
        self.dir = cluster.dir
        for antenna in ("ant0", "ant1", "ant2"):
            frames = bytearray(tidelock("sky", self.graph, antenna, "--sky", sky, "--until", 1300))
            if antenna == "ant2":
                frames[500 * 512:600 * 512] = b"\x80" * (100 * 512)
            tidelock("feed", "--dir", cluster.dir, antenna, input=frames)
        self.watch()

    def watch(self, *options):
        server = self.enterContext(subprocess.Popen([PROGRAM, "spectrum", "--dir", self.dir, *options], stderr=subprocess.PIPE, text=True))
        self.addCleanup(server.kill)
        self.page = server.stderr.readline().split()[-1]
        eventually(lambda: json.load(get(self.page + "/array.json"))["integration"] == 1, ignoring=(OSError,))

    def test_it_has_each_inputs_spectrum_power_and_losses(self):
        state = json.load(get(self.page + "/input/0"))
        np.testing.assert_allclose(state["own_spectrum"], [1] * 4 + [4] + [1] * 11, rtol=0.07)
        np.testing.assert_allclose([entry["missing"] for entry in state["inputs"]], [0, 0, 0.25], atol=0.001)
        np.testing.assert_allclose([entry["saturated"] for entry in state["inputs"]], [0, 1 / 16, 0], atol=0.001)
        np.testing.assert_allclose([entry["power"] for entry in state["inputs"]], [19 / 16, 1, 1], rtol=0.03)
        with self.assertRaisesRegex(urllib.error.HTTPError, "403"):
            get(self.page, Host="example.com")

    def test_it_shows_a_guest_that_began_less_than_two_integrations_ago(self):
        host = json.loads(tidelock("status", "--dir", self.dir, "--json"))["name"]
        tidelock("submit", self.graph, "--dir", self.dir, "--name", "guest", "--feeds-of", host, "--from", 800)
        self.watch("--run", "guest")
        self.assertEqual(len(json.load(get(self.page + "/array.json"))["inputs"]), 3)

    @unittest.skipUnless(shutil.which("chromedriver") and importlib.util.find_spec("selenium"), "needs a browser")
    def test_a_browser_shows_it(self):
        from selenium import webdriver
        options = webdriver.ChromeOptions()
        for option in ("--headless", "--no-sandbox", "--no-proxy-server"):
            options.add_argument(option)
        browser = self.enterContext(webdriver.Chrome(options=options))
        browser.get(self.page)

        def text():
            return browser.execute_script("return document.body.innerText")
        self.assertRegex(eventually(lambda: "ant2" in text() and text()), r"ant2\s+-?0\.\d dB\s+25\.\d%")
        browser.execute_script("document.querySelector('#inputs tr').onmousedown()")
        eventually(lambda: "and ant0" in text())


if __name__ == "__main__":
    unittest.main()
