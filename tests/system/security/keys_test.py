"""What somebody can do with the read-only key, with a wrong key, or with a way into etcd and no key."""
import base64
import json
import os
import signal
import unittest
import urllib.request
from unittest import mock

from support.impostor import CHECKPOINT, CONTROL, LANES, LOG, Impostor, incarnation_in
from support.agents import Clients, Cluster, Observation, Reader, attempt, eventually, small_graph, tidelock

RATE = 200
REPORT, REQUEST, ANSWER = 1, 4, 5
APPEND, REFUSED, REPLICATE, FETCH, FETCHED = 1, 3, 4, 6, 7
WANT_PIECES, CHUNK = 1, 2


def call_etcd(url, verb, **fields):
    request = {name: base64.b64encode(value).decode() if isinstance(value, bytes) else value for name, value in fields.items()}
    with urllib.request.urlopen(f"{url}/v3/kv/{verb}", json.dumps(request).encode()) as reply:
        return json.load(reply)
LIST = 6


class OnARunningGraph(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.graph = small_graph()
        cls.enterClassContext(mock.patch.dict(os.environ, TIDELOCK_NO_ENCRYPT="1"))  # The impostor has no cipher.
        cls.cluster = cls.enterClassContext(Cluster(3, ["--no-encrypt"]))
        cls.etcd = cls.cluster.etcd
        cls.observation = Observation(cls.cluster, cls.graph, 1000 * RATE, rate=RATE)
        cls.observation.reader.wait_for(RATE)
        cls.readers_key = cls.cluster.root / "readers.key"
        cls.readers_key.write_bytes(tidelock("key", "read-only", cls.cluster.root / "key"))

    def tearDown(self):
        """Whatever was tried, the agents live, and the graph goes on to the right bytes."""
        self.assertEqual([self.cluster.groups[name].poll() for name in self.cluster.machines], [None] * 3)
        Reader(self.cluster, self.graph, "science", self.observation.reader.seen() + RATE).check()
        status = self.cluster.status()
        self.assertEqual((status["state"], len(status["machines"])), ("running", 3))
        self.assertFalse(any(machine["drained"] for machine in status["machines"]))

    def changes(self):
        agent = ("agent", "--name", "m9", "--dir", self.cluster.root / "m9", "--listen", "127.0.0.1:0")
        return [("submit", self.graph.path), ("stop",), ("drain", "m0"), ("forget", "m0"), ("rebalance",), ("feed", "feed0"), agent]

    def test_the_read_only_key_reads_and_watches(self):
        with Clients(self.etcd, self.readers_key) as astronomer:
            Reader(astronomer, self.graph, "science", RATE).check()
            self.assertEqual(astronomer.status()["state"], "running")

    def test_the_read_only_key_is_refused_by_every_command_that_changes_something(self):
        for command in self.changes():
            result = attempt(*command, "--etcd", self.etcd, "--key", self.readers_key, input=bytes(4096 * 1000))
            self.assertEqual(result.returncode, 2, command)
            self.assertIn("read-only", result.stderr)

    def test_the_read_only_key_changes_nothing_on_any_lane(self):
        status = self.cluster.status()
        addresses = {machine["name"]: machine["address"] for machine in status["machines"]}
        head, *followers = (addresses[name] for name in status["inputs"][0]["machines"])
        coordinator, run = addresses[status["coordinator"]], int(status["run"], 16)
        record = base64.b64decode(call_etcd(self.etcd, "range", key=b"/tidelock/cluster")["kvs"][0]["value"])
        to = {address: incarnation_in(record, address) for address in addresses.values()}

        def peer(address, lane, **claims):
            return Impostor(address, self.readers_key, lane, **claims)

        self.assertEqual([peer(head, lane).admitted for lane in LANES], [True, True, True, False, False])
        self.assertFalse(any(peer(head, lane, claims_to_write=True).admitted for lane in LANES))
        self.assertIsNone(peer(coordinator, CONTROL).ask(REPORT, [["m9", "127.0.0.1:1", 9, 9, 1, True]]))
        for verb in set(range(1, 12)) - {LIST}:  # With a log named, which makes OPEN a request to write.
            request = [verb, run, 1, "", [], "", [], 0, 0, "", 0, [], False, 0, 0, "", to[coordinator]]
            self.assertIn(b"read-only", peer(coordinator, CONTROL).ask(REQUEST, request)[1])
        self.assertEqual(peer(head, LOG).ask(APPEND, [run, to[head], 0, 0], bytes(4096))[0], REFUSED)
        for epoch in range(status["rewinds"] + 2):
            for follower in followers:
                self.assertIsNone(peer(follower, LOG).ask(REPLICATE, [run, to[follower], 0, epoch, 0]))
        self.assertIsNone(peer(head, CHECKPOINT).ask(CHUNK, [run, to[head], 4], b"junk"))
        self.assertEqual(peer(head, CHECKPOINT).ask(WANT_PIECES, [run, to[head], 2**64 - 1, [0, 2**32 - 1]])[0], CHUNK)
        edges = (0, 7, 2**62, 2**64 - 1)
        for fields in ([run, to[head], log, 0, [a, b], follow] for log in (0, 2**32 - 1) for a in edges for b in edges for follow in (False, True)):
            self.assertEqual(peer(head, LOG).ask(FETCH, fields)[0], FETCHED)
        for shard in (1, 11, 255):
            self.assertEqual(peer(head, LOG).ask(FETCH, [run, to[head], 0, 0, [0, 7], False, shard])[0], FETCHED)

    def test_a_wrong_key_gets_one_line_from_every_command(self):
        wrong = self.cluster.root / "wrong.key"
        wrong.write_bytes(os.urandom(32))
        for command in [*self.changes(), ("status",), ("read", "science", "--follow"), ("seal", "feed0")]:
            result = attempt(*command, "--etcd", self.etcd, "--key", wrong)
            lines = [line for line in result.stderr.splitlines() if " info: " not in line]
            self.assertEqual((result.returncode, len(lines)), (1, 1), (command, lines))
            self.assertIn("wrong key", lines[0])

    def test_garbage_and_old_values_in_etcd_do_not_even_stop_a_failover(self):
        old_plan = base64.b64decode(call_etcd(self.etcd, "range", key=b"/tidelock/cluster")["kvs"][0]["value"])
        self.cluster.call("drain", "m1")
        for value in (b"", os.urandom(300), old_plan[:-1], old_plan):
            for name in (b"cluster", b"pulse", b"events"):
                call_etcd(self.etcd, "put", key=b"/tidelock/" + name, value=value)
        status = self.cluster.status()
        self.assertEqual([machine["name"] for machine in status["machines"] if machine["drained"]], ["m1"])
        self.cluster.call("drain", "m1", "--undo")
        self.cluster.kill(status["coordinator"])
        call_etcd(self.etcd, "put", key=b"/tidelock/cluster", value=old_plan)
        self.cluster.start(status["coordinator"])
        eventually(lambda: not self.cluster.status()["problems"])


class WithoutEncryption(unittest.TestCase):
    def test_a_client_refuses_agents_that_do_not_encrypt_unless_it_is_told_otherwise(self):
        with mock.patch.dict(os.environ, TIDELOCK_NO_ENCRYPT="1"), Cluster(2, ["--no-encrypt"]) as cluster:
            cluster.call("submit", small_graph().path, "--rate", 10)
            del os.environ["TIDELOCK_NO_ENCRYPT"]
            for command in (["status"], ["read", "science"], ["feed", "feed0"]):
                result = attempt(*command, *cluster.address, input=bytes(4096))
                self.assertEqual(result.returncode, 1)
                self.assertIn("does not encrypt", result.stderr)


class WithoutTheRecords(unittest.TestCase):
    def test_a_graph_goes_on_once_recovered_after_everything_in_etcd_is_deleted(self):
        with Cluster(3) as cluster:
            run = Observation(cluster, small_graph(), 4 * RATE, rate=RATE)
            for reader in run.readers:
                reader.wait_for(RATE)
            call_etcd(cluster.etcd, "deleterange", key=b"/tidelock/", range_end=b"/tidelock0")
            eventually(lambda: cluster.status()["needs_recovery"])
            cluster.call("recover", "--machines", 3)
            for reader in run.readers:
                reader.check()
            self.assertEqual([cluster.groups[name].poll() for name in cluster.machines], [None] * 3)

    def test_the_first_record_put_back_after_a_deletion_is_not_obeyed(self):
        """It is the one old value whose signature still fits, since a new key counts its writes from 1 again."""
        for restart in (False, True):
            with self.subTest(restart=restart), Cluster(3) as cluster:
                key = b"/tidelock/cluster"
                created = call_etcd(cluster.etcd, "range", key=key)["kvs"][0]["create_revision"]
                first = base64.b64decode(call_etcd(cluster.etcd, "range", key=key, revision=created)["kvs"][0]["value"])
                graph = small_graph()
                Observation(cluster, graph, 1000 * RATE, rate=RATE).reader.wait_for(RATE)
                deposed = cluster.status()["coordinator"]  # So that the record's term is over too.
                cluster.kill(deposed)
                cluster.start(deposed)
                eventually(lambda: not cluster.status()["problems"])
                before = cluster.status()
                for name in cluster.machines:  # So that none sees the key absent.
                    cluster.kill(name) if restart else cluster.signal(name, signal.SIGSTOP)
                call_etcd(cluster.etcd, "deleterange", key=key)
                call_etcd(cluster.etcd, "put", key=key, value=first)
                for name in cluster.machines:
                    cluster.start(name) if restart else cluster.signal(name, signal.SIGCONT)
                eventually(lambda: cluster.status()["needs_recovery"])
                cluster.call("recover", "--machines", 3)
                self.assertEqual(cluster.status()["run"], before["run"])
                Reader(cluster, graph, "science", before["outputs"][0]["saved"] + RATE).check()


if __name__ == "__main__":
    unittest.main(warnings="ignore")
