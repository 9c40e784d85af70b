"""From a digitiser's packets to the log, through the commands."""
# Also under ASan
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import numpy as np
from radio_support.packets import FIRST_SAMPLE, HEAP, START, meerkat, pcap, spead, vdif
from radio_support.scratch import PATIENCE_S, PROGRAM, Run, attempt, named, tidelock

FRAME = 1024
FLAGGED = b"\x80" * FRAME
PER_SECOND = 500
VDIF = ("--start", START, "--sample-rate", PER_SECOND * FRAME)
GRAPH = f"""
name = "dish"
rate = 20000
defaults = {{ frame = {FRAME} }}
node = [{{ name = "dish", stage = "input" }}]
output = [{{ name = "out", from = "dish" }}]
"""


def frame(number):
    return np.random.default_rng(number).integers(-127, 128, FRAME, np.int8).tobytes()


def packet(number):
    return vdif(number, bytes(value ^ 128 for value in frame(number)), PER_SECOND)


class Case(unittest.TestCase):
    def setUp(self):
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.socket = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))

    def file(self, name, content):
        (self.scratch / name).write_bytes(content)
        return self.scratch / name

    def listen(self, *command, at="127.0.0.1:0"):
        """A process that has said where it listens."""
        output = self.enterContext(tempfile.TemporaryFile())
        process = self.enterContext(subprocess.Popen([PROGRAM, *map(str, command), "--listen", at], stdout=output,
                                                     stderr=subprocess.PIPE, text=True,
                                                     env=os.environ | {"TMPDIR": str(self.scratch)}))
        self.addCleanup(process.kill)
        line = process.stderr.readline()
        self.assertIn("listening on", line)
        process.address, process.output = ("127.0.0.1", int(line.rpartition(":")[2])), output
        return process

    def send(self, payload, *listeners):
        """Only as fast as they read, since a test cannot count on a large buffer in the kernel."""
        for listener in listeners:
            self.socket.sendto(payload, listener.address)
            while any(row[1].endswith(f":{listener.address[1]:04X}") and int(row[4][9:], 16) > 100_000
                      for row in map(str.split, Path("/proc/net/udp").read_text().splitlines()[1:])):
                time.sleep(0.001)

    def finish(self, process):
        said = process.communicate(timeout=PATIENCE_S)[1]
        self.assertEqual(process.returncode, 0, said)
        process.output.seek(0)
        return process.output.read()


class Unpack(Case):
    samples = np.random.default_rng(1).normal(0, 60, (2, 40, HEAP)).round().astype("<i2")

    def capture(self, most=65000):
        """Both polarisations, after a heap of descriptors and before one that says stop."""
        heaps = [(7148 + side, part) for number in range(40) for side in (0, 1)
                 for part in meerkat(number, self.samples[side, number], side, most)]
        return [(7148, *spead(1, [(0, 5, 0)], bytes(99))), *heaps, (7148, *spead(999, [(1, 6, 2)], bytes(1)))]

    def test_meerkats_samples_come_out_of_a_capture_whole_or_rounded_to_a_byte(self):
        file = self.file("dish.pcap", pcap(self.capture()))
        for side in (0, 1):
            command = ("unpack", "--format", "spead", "--pcap", file, "--polarisation", side)
            self.assertTrue(tidelock(*command, "--wide") == self.samples[side].tobytes())
            self.assertTrue(tidelock(*command) == (self.samples[side] / 4).round().astype(np.int8).tobytes())

    def test_and_out_of_a_socket_when_heaps_are_split_shuffled_and_repeated(self):
        payloads = [payload for _, payload in self.capture(most=1400)] * 2
        random.Random(1).shuffle(payloads)
        unpack = self.listen("unpack", "--format", "spead", "--wide", "--first-sample", FIRST_SAMPLE, "--until", 80, "--patience", 60)
        for payload in payloads:
            self.send(payload, unpack)
        self.assertTrue(self.finish(unpack) == self.samples[0].tobytes())

    def test_the_time_of_synchronisation_places_the_samples(self):
        file = self.file("dish.pcap", pcap(self.capture()))
        self.assertTrue(self.samples[0].tobytes() == tidelock(
            "unpack", "--format", "spead", "--pcap", file, "--wide", "--sample-rate", FIRST_SAMPLE // 256,
            "--sync-time", START, "--start", "2020-01-01T00:04:16"))

    def test_it_may_be_in_seconds_since_1970(self):
        file = self.file("dish.pcap", pcap(self.capture()))
        for rate, sync_time in ((FIRST_SAMPLE // 256, "1577836544"), (FIRST_SAMPLE // 256, "1577836544.0"),
                                (FIRST_SAMPLE * 2 // 345, "1577836627.5")):
            self.assertTrue(self.samples[0].tobytes() == tidelock(
                "unpack", "--format", "spead", "--pcap", file, "--wide", "--sample-rate", rate, "--sync-time", sync_time, "--start", START))

    def test_heaps_that_are_dealt_out_to_eight_groups_are_all_taken_even_after_a_pause(self):
        data, groups = b"".join(map(frame, range(200))), f"239.76.{os.getpid() & 255}.252+7:{20000 + os.getpid() % 10000}"
        both = ("--format", "spead", "--frame", FRAME, "--interface", "lo", "--station", 14, *VDIF)
        unpack = self.listen("unpack", *both, "--until", 200, "--first-sample", 0, at=groups)
        unpack.send_signal(signal.SIGSTOP)
        tidelock("digitise", *both, "--to", groups, input=data)
        unpack.send_signal(signal.SIGCONT)
        self.assertTrue(self.finish(unpack) == data)

    def test_addresses_and_stations_that_make_no_sense_are_refused(self):
        for options, message in ((("--listen", "239.1.1.1+x:7148"), r"GROUP\+7:PORT"), (("--listen", "239.1.1.1+999:7148"), "more than 256"),
                                 (("--listen", "127.0.0.1:0", "--station", "Effelsberg"), "two letters")):
            done = attempt("unpack", *VDIF, *options)
            self.assertEqual(done.returncode, 2, done.stderr)
            self.assertRegex(done.stderr, message)

    def test_vdif_may_have_serial_numbers_and_what_is_lost_is_flagged_and_counted(self):
        file = self.file("dish.pcap", pcap((1, bytes(8 * (number % 2)) + packet(number)) for number in (0, 3, 1, 1, 4)))
        done = attempt("unpack", "--pcap", file, "--frame", FRAME, *VDIF)
        self.assertTrue(done.stdout == frame(0) + frame(1) + FLAGGED + frame(3) + frame(4))
        self.assertEqual(done.stderr, "packets: 4 taken, 1 missing, 1 stale\n")

    def test_a_capture_that_is_of_no_use_is_told_why(self):
        whole = pcap((1, packet(number)) for number in range(3))
        for content, options, message in ((b"text" * 9, (), "cannot read .* as a packet capture"), (whole[:-5], (), "is damaged"),
                                          (whole, ("--thread", 1), "no samples .* it is of --thread 0"),
                                          (whole, ("--format", "spead"), "not a packet of SPEAD")):
            done = attempt("unpack", "--pcap", self.file("dish.pcap", content), *VDIF, *options)
            self.assertEqual(done.returncode, 2, done.stderr)
            self.assertRegex(done.stderr, message)

    def test_a_simulated_digitiser_reaches_two_members_of_a_multicast_group(self):
        data, group = b"".join(map(frame, range(60))), f"239.77.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
        for format in ("vdif", "spead"):
            both = ("--format", format, "--frame", FRAME, "--from", 490, "--interface", "lo", *VDIF)
            unpack = ("unpack", *both, "--until", 550, "--first-sample", 0)
            first = self.listen(*unpack, at=f"{group}:0")
            address = f"{group}:{first.address[1]}"
            second = self.listen(*unpack, at=address)
            tidelock("digitise", *both, "--to", address, input=data)
            self.assertTrue(self.finish(first) == self.finish(second) == data)


class Receive(Case):
    def setUp(self):
        super().setUp()
        self.start_cluster()

    def start_cluster(self):
        self.cluster = Run(self.file("graph.toml", GRAPH.encode()), self.scratch / "cluster")
        self.addCleanup(self.cluster.close)
        self.cluster.wait_until(lambda status: True)

    def receive(self, *options):
        return self.listen("receive", "--dir", self.cluster.dir, "dish", "--json", "--station", 0, *VDIF, *options)

    def stream(self, rounds, *receivers):
        for number in rounds:
            self.send(packet(number), *receivers)

    def last_counts(self, receiver):
        return json.loads(self.finish(receiver).splitlines()[-1])

    def assert_logged(self, rounds, flagged=()):
        logged = tidelock("read", "--dir", self.cluster.dir, "out", "--follow", "--to", rounds)
        wrong = [n for n in range(rounds) if logged[n * FRAME:][:FRAME] != (FLAGGED if n in flagged else frame(n))]
        self.assertEqual(wrong, [])

    def test_no_sample_is_lost_with_the_logs_head_or_with_the_whole_cluster(self):
        receiver = self.receive("--until", 4000, "--hold", PATIENCE_S)
        self.stream(range(1000), receiver)
        status = self.cluster.wait_for_round(1000)
        os.killpg(named(status["machines"], status["inputs"][0]["machines"][0])["pid"], signal.SIGKILL)
        self.stream(range(1000, 2000), receiver)
        self.cluster.process.kill()
        self.stream(range(2000, 3000), receiver)
        self.cluster.process.wait()
        self.start_cluster()
        self.stream(range(3000, 4000), receiver)
        self.assertEqual(self.last_counts(receiver)["packets"]["taken"], 4000)
        self.assert_logged(4000)

    def test_hostile_packets_cost_nothing_and_a_lost_one_is_flagged_and_counted(self):
        receiver, noise = self.receive("--until", 600), random.Random(1)
        for number in range(600):
            self.stream([number] * (number != 300), receiver)
            for payload in (noise.randbytes(number * 3), packet(number)[:-8], packet(number + 100_000_000), packet(0)):
                self.send(payload, receiver)
        counts = self.last_counts(receiver)["packets"]
        self.assertEqual((counts["taken"], counts["missing"]), (599, 1))
        self.assert_logged(600, flagged={300})

    def test_a_second_receiver_carries_on_when_the_first_dies_though_they_lost_different_packets(self):
        first, second = self.receive(), self.receive("--until", 1500)
        self.stream(range(100), first, second)
        self.stream(range(100, 110), first)
        self.cluster.wait_for_round(110)
        self.stream(range(110, 500), first, second)
        first.kill()
        self.stream(range(500, 1500), second)
        self.assertEqual(self.last_counts(second)["packets"]["missing"], 10)
        self.assert_logged(1500)

    def test_a_receiver_that_is_stopped_logs_what_it_has_and_the_next_flags_the_time_between(self):
        first = self.receive()
        self.stream(range(100), first)
        self.cluster.wait_for_round(100)
        first.terminate()
        self.assertEqual(self.last_counts(first)["acked"], 100)
        second = self.receive("--until", 1100)
        self.stream(range(1000, 1100), second)
        self.finish(second)
        self.assert_logged(1100, flagged=range(100, 1000))

    def test_it_goes_on_after_flags_that_were_logged_for_its_silent_antenna(self):
        receiver = self.receive("--until", 300)
        self.stream(range(100), receiver)
        self.cluster.wait_for_round(100)
        tidelock("feed", "--dir", self.cluster.dir, "dish", "--from", 100, input=FLAGGED * 100)
        self.stream(range(150, 300), receiver)
        self.finish(receiver)
        self.assert_logged(300, flagged=range(100, 200))

    def test_it_ends_with_the_run_even_if_the_cluster_has_gone_before_it_hears(self):
        receiver = self.receive()
        receiver.send_signal(signal.SIGSTOP)
        tidelock("stop", "--dir", self.cluster.dir)
        self.cluster.process.wait(PATIENCE_S)
        receiver.send_signal(signal.SIGCONT)
        self.finish(receiver)

    def test_a_capture_is_logged_and_logging_it_again_is_harmless(self):
        file = self.file("dish.pcap", pcap((1, packet(number)) for number in range(700)))
        for _ in range(2):
            said = tidelock("receive", "--dir", self.cluster.dir, "dish", "--pcap", file, *VDIF, "--hold", 0.01)
            self.assertTrue(said.endswith(b"acked 700\n"), said)
        self.assert_logged(700)

    def test_through_a_pipe_too_a_capture_is_taken_only_if_it_has_one_stream(self):
        packets = [(1, packet(number)) for number in range(700)]
        command = ("receive", "--dir", self.cluster.dir, "dish", "--pcap", "-", *VDIF)
        done = attempt(*command, input=pcap([*packets, (2, packet(700))]))
        self.assertEqual(done.returncode, 2, done.stderr)
        self.assertIn("--to 10.0.0.2:1 (700 packets); --station 0 --sender 10.0.0.1 --to 10.0.0.2:2 (1 packet)", done.stderr)
        self.assertEqual(tidelock("read", "--dir", self.cluster.dir, "--feed", "dish"), b"")
        tidelock(*command, input=pcap(packets))
        self.assert_logged(700)


class Correlator(Case):
    def test_the_graph_gives_both_ends_the_start_the_rate_and_the_kind_of_sample(self):
        graph = self.file("graph.toml", tidelock("correlator", "--inputs", 2, "--channels", 16, "--bandwidth", 256_000))
        cluster = Run(graph, self.scratch / "cluster")
        self.addCleanup(cluster.close)
        cluster.wait_until(lambda status: True)
        receiver = self.listen("receive", "--dir", cluster.dir, "ant1", "--station", "Ef", "--until", 1100)
        for first in range(0, 1100, 100):
            frames = tidelock("sky", graph, "ant1", "--from", first, "--until", first + 100)
            tidelock("digitise", graph, "--station", 0x4566, "--from", first, "--to", "%s:%d" % receiver.address, input=frames)
            self.send(b"", receiver)
        self.finish(receiver)
        self.assertTrue(tidelock("read", "--dir", cluster.dir, "--feed", "ant1") == tidelock("sky", graph, "ant1", "--until", 1100))


if __name__ == "__main__":
    unittest.main()
