"""A program that meets another version's bytes says so, and leaves them alone."""
# Cores: 1
import socket
import struct
import tempfile
import threading
import unittest
from pathlib import Path

from support.impostor import crc32c, pack
from support.agents import Cluster, attempt, eventually, small_graph


def checked_file(fields):
    return struct.pack("<I", crc32c(pack(fields))) + pack(fields)


def greet_as_version_99(server):
    with server:
        while True:
            with server.accept()[0] as peer:
                peer.sendall(b"TIDELOCK\x63" + bytes(33))


class AnotherVersion(unittest.TestCase):
    def test_an_agent_refuses_its_folder(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        label = checked_file([99, 1, "a field from the future"])
        (folder / "label").write_bytes(label)
        (folder / "key").write_bytes(bytes(32))
        result = attempt("agent", "--etcd", "http://127.0.0.1:1", "--key", folder / "key", "--name", "m", "--dir", folder,
                         "--listen", "127.0.0.1:0")
        self.assertEqual(result.returncode, 1)
        self.assertIn("format 99", result.stderr)
        self.assertEqual((folder / "label").read_bytes(), label)

    def test_read_refuses_its_plan(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory())) / "cluster"
        self.assertEqual(attempt("run", small_graph().path, "--dir", folder, "--rounds", 10, "--synthetic", 1).returncode, 0)
        for plan in folder.glob("*/plans/*"):
            plan.write_bytes(checked_file([pack([99]), pack([])]))
        result = attempt("read", "--dir", folder, "science")
        self.assertEqual((result.returncode, result.stdout), (1, b""))
        self.assertIn("format 99", result.stderr)

    def test_every_command_refuses_the_last_format_by_name_and_leaves_the_folder_as_it_is(self):
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        folder, graph = root / "cluster", small_graph().path
        self.assertEqual(attempt("run", graph, "--dir", folder, "--rounds", 10, "--synthetic", 1).returncode, 0)
        for label in folder.glob("*/label"):
            label.write_bytes(2 * checked_file([3, 1, label.parent.name]))
        folder.chmod(0o755)

        def contents():
            return {path: (path.stat().st_mode, path.stat().st_mtime_ns) for path in (folder, *folder.rglob("*"))}

        before = contents()
        for command in (["run", graph], ["submit", graph], ["status"], ["runs"], ["read", "science"], ["feed", "feed0"], ["stop"],
                        ["delete", "--run", "any"], ["pin", "--from", 0, "--to", 1], ["audit"], ["replay", "--name", "again"], ["export", root / "archive"],
                        ["recover", "--machines", 3]):
            result = attempt(*command, "--dir", folder, input=b"")
            self.assertIn("has format 3, and this tidelock reads", result.stderr, command)
            self.assertEqual((result.returncode, result.stdout), (1, b""), command)
        result = attempt("agent", "--etcd", "http://127.0.0.1:1", "--key", folder / "key", "--name", "m0", "--dir", folder / "m0",
                         "--listen", "127.0.0.1:0")
        self.assertIn("has format 3, and this tidelock reads", result.stderr)
        self.assertEqual(contents(), before)

    def test_clients_and_agents_name_its_wire_version(self):
        with Cluster(2) as cluster:
            cluster.call("submit", small_graph().path, "--rate", 10)
            for machine in cluster.status()["machines"]:
                cluster.kill(machine["name"])
                server = socket.create_server(("127.0.0.1", int(machine["address"].split(":")[1])))
                threading.Thread(target=greet_as_version_99, args=[server], daemon=True).start()
            for command in (["status"], ["read", "science"], ["feed", "feed0"]):
                result = attempt(*command, *cluster.address, input=bytes(4096))
                self.assertEqual(result.returncode, 1)
                self.assertIn("version 99", result.stderr)
            cluster.start("m0")
            eventually(lambda: "version 99" in (cluster.root / "m0.log").read_text())


if __name__ == "__main__":
    unittest.main(warnings="ignore")
