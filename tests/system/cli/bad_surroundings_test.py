"""Whatever is wrong around a command gets one clear line, and garbage on a port harms nothing."""
# Cores: 1
import contextlib
import os
import random
import resource
import shutil
import signal
import socket
import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cli import CHAIN, PATIENCE_S, PROGRAM, Case, attempt, named, tidelock

# Links of 4 GiB each.
HUGE = CHAIN.replace("frame = 64", "frame = 67108864").replace("link = [", "link = [" + '{ from = "dish", to = "sum" }, ' * 4000)


def limit(what, value):
    return lambda: resource.setrlimit(what, (value, value))


class BadSurroundings(Case):
    def setUp(self):
        super().setUp()
        self.chain = self.graph(CHAIN)
        (self.scratch / "key").write_bytes(tidelock("key", "new"))
        deaf = self.enterContext(socket.socket())
        deaf.bind(("127.0.0.1", 0))
        self.pose_as_etcd(deaf)

    def pose_as_etcd(self, sink):
        self.no_etcd = f"127.0.0.1:{sink.getsockname()[1]}"
        self.nowhere = ("--etcd", f"http://{self.no_etcd}", "--key", self.scratch / "key")

    def agent(self, folder, port=0):
        return "agent", *self.nowhere, "--name", "spare", "--dir", folder, "--listen", f"127.0.0.1:{port}"

    def test_an_unreachable_etcd_is_named(self):
        commands = (("status",), ("stop",), ("read", "out"), ("feed", "dish"), ("submit", self.chain, "--wait", 2),
                    ("export", "--to", self.scratch / "archive"))
        with ThreadPoolExecutor(len(commands)) as pool:
            for done in pool.map(lambda command: attempt(*command, *self.nowhere), commands):
                self.assert_one_line(done, 1, f"cannot reach .*{self.no_etcd}")

    def assert_an_agent_says_that_it_waits(self):
        with subprocess.Popen([PROGRAM, *self.agent(self.scratch / "spare")], stderr=subprocess.PIPE, text=True) as agent:
            said = next(line for line in agent.stderr if "error" in line)
            agent.terminate()
        self.assertRegex(said, f"cannot reach .*{self.no_etcd}.*still trying")

    def test_an_agent_says_that_it_waits_for_etcd(self):
        self.assert_an_agent_says_that_it_waits()

    def test_an_agent_whose_name_is_an_unset_variable_is_refused(self):
        nameless = ["" if word == "spare" else word for word in self.agent(self.scratch / "folder")]
        self.assert_one_line(attempt(*nameless), 2, "--name is empty")

    def test_an_etcd_that_never_answers_is_named_too(self):
        self.pose_as_etcd(self.enterContext(socket.create_server(("127.0.0.1", 0))))
        self.assert_an_agent_says_that_it_waits()

    def test_a_busy_port_is_named(self):
        with socket.create_server(("127.0.0.1", 0)) as taken:
            port = taken.getsockname()[1]
            self.assert_one_line(attempt(*self.agent(self.scratch / "spare", port)), 1, f"{port}.* in use")

    def test_a_folder_in_use_is_refused(self):
        run = self.start(self.chain, "--synthetic", 1)
        run.wait_for_round(1)
        self.assert_one_line(attempt(*self.agent(run.dir / "m0")), 1, "m0 is in use")
        self.assert_one_line(attempt("run", self.chain, "--dir", run.dir), 1, "cluster is in use")
        self.assertEqual(run.wait_for_round(500)["state"], "running")

    def test_too_few_descriptors_are_refused_with_the_remedy(self):
        for command in (("run", self.chain, "--dir", self.scratch / "cluster"), self.agent(self.scratch / "spare")):
            self.assert_one_line(attempt(*command, preexec_fn=limit(resource.RLIMIT_NOFILE, 64)), 1, "ulimit -n")

    def test_too_little_memory_is_refused_before_anything_starts(self):
        huge = self.graph(HUGE, "huge.toml")
        self.assert_one_line(attempt("run", huge, "--dir", self.scratch / "cluster"), 1, "MiB of memory")
        self.assertFalse((self.scratch / "cluster").exists())

    def test_an_agent_with_too_little_memory_fails_the_submission(self):
        run = self.start(self.chain)
        run.wait_until(lambda status: True)
        access = run.leave_cluster_idle()
        huge = self.graph(HUGE, "huge.toml")
        self.assert_one_line(attempt("submit", huge, *access, "--name", "huge"), 1, r"machine m\d: .*MiB of memory")

    def test_output_that_cannot_be_written_is_a_failure(self):
        for command in (("key", "new"), ("check", self.chain)):
            with open("/dev/full", "w") as full:
                done = subprocess.run([PROGRAM, *command], stdout=full, stderr=subprocess.PIPE, text=True)
            self.assert_one_line(done, 1, "cannot write")

    def test_an_agent_starts_nodes_of_its_own_version_after_its_file_is_replaced(self):
        program = Path(shutil.copy(PROGRAM, self.scratch))
        run = self.start(self.chain, "--synthetic", 1, program=program)
        before = run.wait_for_round(1)
        program.unlink()
        shutil.copy("/bin/false", program)
        os.kill(named(before["nodes"], "sum")["pid"], signal.SIGKILL)

        restarted = run.wait_until(lambda status: named(status["nodes"], "sum")["restarts"] > 0)
        after = run.wait_for_round(restarted["outputs"][0]["saved"] + 2000)
        self.assertEqual([each["pid"] for each in after["machines"]], [each["pid"] for each in before["machines"]])

    def test_garbage_on_a_port_closes_that_connection_and_harms_nothing(self):
        run = self.start(self.chain, "--synthetic", 1)
        before = run.wait_for_round(1)
        noise = random.Random(1).randbytes
        for machine in before["machines"]:
            host, port = machine["address"].split(":")
            for garbage in (b"GET / HTTP/1.1\r\n\r\n" * 20, bytes(4096), b"\xff" * 4096, noise(300), noise(1 << 20)):
                with socket.create_connection((host, port), PATIENCE_S) as stranger, contextlib.suppress(ConnectionError):
                    stranger.sendall(garbage)
                    while stranger.recv(4096):
                        pass
            for length in range(50):
                self.enterContext(socket.create_connection((host, port))).sendall(noise(length % 5))

        saved = run.status()["outputs"][0]["saved"] + 500
        after = run.wait_for_round(saved)
        self.assertEqual([each["pid"] for each in after["machines"]], [each["pid"] for each in before["machines"]])
        self.assertTrue(tidelock("read", "--dir", run.dir, "out", "--to", saved) ==
                        tidelock("reference", self.chain, "--output", "out", "--rounds", saved, "--synthetic", 1))


if __name__ == "__main__":
    unittest.main()
