"""The Python package against real clusters."""
# Cores: 1
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from support.program import eventually

ROOT = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("TIDELOCK_BUILD", ROOT / "build"))
sys.path.insert(0, str(BUILD / "python"))
import tidelock  # noqa: E402


def chain(source, rate=None, **params):
    graph = tidelock.Graph("chain", rate=rate)
    graph.output("raw", graph.node("dish", source, **params))
    graph.output("out", graph.node("sum", "mix", ["dish"], seed=np.uint32(2)))
    return graph


def frames(count):
    return np.random.default_rng(count).integers(0, 2**32, (count, 1024), dtype=np.uint32)


class Package(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def start(self, graph, **options):
        cluster = self.enterContext(tidelock.LocalCluster(self.folder))
        cluster.submit(graph, **options)
        return cluster

    def test_the_documented_example_runs_against_an_installed_package(self):
        example = ROOT / "examples/python/smooth.py"
        self.assertIn(example.read_text(), (ROOT / "docs/python.md").read_text())
        subprocess.run(["cmake", "--install", BUILD, "--prefix", self.folder], check=True, stdout=subprocess.DEVNULL)
        shutil.copy(ROOT / "examples/moving_average/moving_average.cpp", self.folder)
        environment = {**os.environ, "PYTHONPATH": str(next(self.folder.glob("lib/python*/dist-packages")))}
        printed = subprocess.check_output([sys.executable, example], cwd=self.folder, env=environment, text=True)
        self.assertRegex(printed, "(?s)node smooth died.*all 6000 rounds are right")

    def test_a_span_is_pinned_audited_and_replayed_through_another_graph(self):
        cluster = self.start(chain("input"), rounds=300, rate="max")
        cluster.feed("dish", frames(300))
        cluster.wait()
        self.assertEqual(cluster.pin(100, 200), "100-200")
        verdict = cluster.audit(100, 200)
        self.assertEqual((bool(verdict), verdict.node), (True, None))
        tap = tidelock.Graph("tap")
        tap.output("raw", tap.node("dish", "input"))
        cluster.replay("again", 100, 200, graph=tap)
        np.testing.assert_array_equal(cluster.read("raw", 100, run="again"), frames(300)[100:200])
        cluster.unpin("100-200")

    def test_a_local_cluster_keeps_a_receiver(self):
        self.start(chain("input", rate=100, receiver=f"TIDELOCK_SENDER=0.0.0.0 touch {self.folder}/begun; exec sleep 600"))
        eventually((self.folder / "begun").exists)

    def test_a_mistake_in_a_graph_is_quoted_with_its_remedy(self):
        graph = chain("noise", seed=1)
        graph.check()
        graph.link("dihs", "sum")
        self.assertRaisesRegex(tidelock.BadInput, "in `from = \"dihs\"`.*did you mean 'dish'", graph.check)

    def test_following_goes_on_when_the_machine_being_read_dies(self):
        graph = chain("noise", rate=1000, seed=1)
        cluster = self.start(graph, rounds=4000)
        blocks = []
        for first, rows in cluster.follow("out"):
            self.assertEqual(first, sum(map(len, blocks)))
            if not blocks:
                status = cluster.status()
                head = status["outputs"][1]["machines"][0]
                os.kill(next(machine["pid"] for machine in status["machines"] if machine["name"] == head), signal.SIGKILL)
            blocks.append(rows)
        np.testing.assert_array_equal(np.concatenate(blocks), graph.reference("out", 4000))

    def test_what_was_saved_can_be_read_after_the_cluster_has_gone(self):
        graph = chain("noise", seed=1)
        cluster = self.start(graph, rounds=1000)
        cluster.wait()
        begun = cluster.follow("out")
        blocks = [next(begun)[1]]
        cluster.close()
        expected = graph.reference("out", 1000)
        np.testing.assert_array_equal(np.concatenate(blocks + [rows for _, rows in begun]), expected)
        np.testing.assert_array_equal(tidelock.connect(self.folder).read("out", 10, 900), expected[10:900])

    def test_one_thread_feeds_while_another_waits_to_read(self):
        self.start(chain("input"))
        cluster = tidelock.connect(etcd=(self.folder / "etcd.url").read_text().strip(), key=self.folder / "key")
        sent = frames(10_000)  # More than a feed's window.
        with ThreadPoolExecutor() as pool:
            received = pool.submit(cluster.read, "raw", stop=len(sent))
            feed = cluster.open_feed("dish")
            self.assertEqual([feed.write(part) for part in (sent[:1].tobytes(), sent[1:])], [1, len(sent)])
            np.testing.assert_array_equal(received.result(), sent)

    def test_wrong_input_is_refused_and_changes_nothing(self):
        cluster = self.start(chain("input"))
        sent = frames(10)
        for _ in range(2):
            self.assertEqual(cluster.feed("dish", sent), 10)
        for remedy, *arguments in (("other bytes", "dish", sent + 1), ("gap", "dish", sent, 11), ("whole", "dish", b"abc", 10),
                                   ("8192 bytes", "dish", sent.astype(float), 10), ("did you mean", "dihs", sent)):
            self.assertRaisesRegex(tidelock.BadInput, remedy, cluster.feed, *arguments)
        np.testing.assert_array_equal(cluster.read("dish", feed=True), sent)

    def test_runs_go_at_once_and_are_fed_read_stopped_and_deleted_by_name(self):
        cluster = self.start(chain("input"), name="east", rounds=20)
        following = cluster.follow("raw")
        self.assertEqual(cluster.submit(chain("input")), "chain")
        cluster.feed("dish", frames(10))
        cluster.feed("dish", frames(20), run="east")
        self.assertEqual(cluster.wait(run="east")["name"], "east")
        np.testing.assert_array_equal(np.concatenate([rows for _, rows in following]), frames(20))
        np.testing.assert_array_equal(cluster.read("raw", stop=10), frames(10))
        self.assertEqual([(run["name"], run["state"]) for run in cluster.runs()], [("east", "done"), ("chain", "running")])
        self.assertRaisesRegex(tidelock.BadInput, "under way", cluster.delete, "chain")
        self.assertRaisesRegex(tidelock.BadInput, "no run named west", cluster.status, run="west")
        self.assertRaisesRegex(tidelock.BadInput, "another graph", cluster.submit, chain("noise", seed=1), name="east")
        cluster.delete("east")
        cluster.close()
        cluster.stop(run="chain")
        self.assertEqual(cluster.status(run="chain")["inputs"][0]["acked"], 10)
        cluster.delete("chain")
        self.assertEqual(cluster.runs(), [])

    def test_a_folder_whose_etcd_is_lost_is_recovered(self):
        cluster = self.start(chain("input"), name="dusk")
        cluster.feed("dish", frames(10))
        remote = tidelock.connect(etcd=(self.folder / "etcd.url").read_text().strip(), key=self.folder / "key")
        self.assertIn("nothing was changed", remote.recover(3))
        cluster.close()
        shutil.rmtree(self.folder / "etcd")
        self.assertRegex(tidelock.connect(self.folder).recover(3), "dusk +running")
        shutil.rmtree(self.folder / "etcd")
        with tidelock.LocalCluster(self.folder) as again:
            np.testing.assert_array_equal(again.read("raw", stop=10, run="dusk"), frames(10))

    def test_ctrl_c_ends_a_wait_and_leaves_the_cluster_usable(self):
        cluster = self.start(chain("input"))
        self.addCleanup(signal.signal, signal.SIGINT, signal.signal(signal.SIGINT, signal.default_int_handler))
        threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT)).start()
        self.assertRaises(KeyboardInterrupt, cluster.read, "raw", stop=1)
        cluster.feed("dish", frames(1))
        np.testing.assert_array_equal(cluster.read("raw", stop=1), frames(1))

    def test_a_script_can_end_while_a_daemon_thread_follows(self):
        self.start(chain("noise", rate=1000, seed=1))
        script = f"""if True:
            import threading, tidelock
            blocks = tidelock.connect("{self.folder}").follow("out")
            next(blocks)
            threading.Thread(target=list, args=[blocks], daemon=True).start()"""
        subprocess.run([sys.executable, "-c", script], cwd=BUILD / "python", check=True)


if __name__ == "__main__":
    unittest.main()
