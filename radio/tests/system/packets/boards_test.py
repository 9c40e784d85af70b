"""A board's packets, of a plugin's format and of VDIF, and a night of them from the digitisers to an image."""
# Cores: 4
import os
import shutil
import struct
import subprocess
import time
import unittest
from pathlib import Path

import numpy as np
from casacore.tables import table

from radio_support.night import Night, connect, tidelock
from radio_support.packets import START, pcap
from radio_support.scratch import PROGRAM, ROOT, attempt, eventually
from tidelock import BadInput, LocalCluster, build_plugin, radio

START_S, RATE, COUNT = 1577836800, 64000, 6400
BOARDS = ("--inputs", 8, "--board-inputs", 4, "--bands", 2, "--bandwidth", RATE, "--channels", 8, "--integration", 64,
          "--start", START)


def own_packet(lanes, band, first_input, inputs, first, count):
    """As radio/examples/packets describes it. The board was synchronised a day before."""
    header = struct.pack("<4HqQ", 0xB0A2, band, first_input, inputs, START_S - 86400, 86400 * RATE + first)
    return header + lanes[band, first_input:first_input + inputs, first:first + count].transpose(1, 0, 2).tobytes()


def vdif_packet(lanes, thread, channels, first, count):
    """A thread's channels are lanes of the second board, by input and then by band."""
    own = lanes[:, 4:].transpose(1, 0, 2, 3).reshape(8, -1, 2)[thread * channels:][:channels, first:first + count]
    codes = (own.transpose(1, 0, 2).view(np.uint8) ^ 0x80).tobytes()
    return struct.pack("<4I16x", 0, 40 << 24 | first // count, int(np.log2(channels)) << 24 | (32 + len(codes)) // 8,
                       1 << 31 | 7 << 26 | thread << 16) + codes


class Boards(Night):
    def setUp(self):
        super().setUp()
        self.lanes = np.rint(self.random.normal(0, 16, (2, 8, COUNT, 2))).astype(np.int8)

    def plugin(self):
        return build_plugin(shutil.copy(ROOT / "radio/examples/packets/packets.cpp", self.folder))

    def unpack(self, packets, block, *options):
        """The second board's lanes, and what was said."""
        self.design(*BOARDS, "--packet-samples", block)
        capture = self.folder / "capture"
        capture.write_bytes(pcap((7148, packet) for packet in packets))
        done = attempt("unpack", self.graph, "--shape", "board1", "--pcap", capture, *options)
        feed = np.frombuffer(done.stdout, np.int8).reshape(-1, 2, 4, block, 2)
        return feed.transpose(1, 2, 0, 3, 4).reshape(2, 4, -1, 2), done.stderr

    def test_a_plugins_packets_of_any_shape_find_their_places_and_only_the_lost_are_flagged(self):
        plugin = self.plugin()
        for inputs, count, block in (4, 64, 64), (1, 128, 128), (2, 160, 32), (4, 25, 1):
            places = [(band, first_input, inputs, first, count) for first in range(0, COUNT, count)
                      for band in range(2) for first_input in range(0, 8, inputs)]
            lost = (1, 4, inputs, 5 * count, count)
            places.remove(lost)
            places[20:40] = places[39:19:-1] + places[25:27]
            packets = [own_packet(self.lanes, *place) for place in places]
            packets[50:50] = b"", packets[50][:-1], self.random.bytes(24 + 128), struct.pack("<4HqQ", *(
                0xB0A2, 0, 4, 4, -2**63, 2**64 - 1)) + bytes(512)
            lanes, said = self.unpack(packets, block, "--format", plugin)
            expected = self.lanes[:, 4:].copy()
            expected[1, :inputs, 5 * count:6 * count] = -128
            np.testing.assert_array_equal(lanes, expected, said)
            self.assertIn("4 malformed", said)

        packets = [own_packet(self.lanes, 0, 4, 4, first, 64) for first in range(0, COUNT, 64)]
        self.assertIn("write the graph with --packet-samples 64", self.unpack(packets, 128, "--format", plugin)[1])
        self.assertIn("cannot load the format", self.unpack(packets, 64, "--format", self.folder / "none.so")[1])

    def test_the_threads_and_channels_of_vdif_are_a_boards_lanes(self):
        for channels, count, block in (1, 128, 128), (2, 64, 64), (8, 100, 4), (4, 64, 32):
            packets = [vdif_packet(self.lanes, thread, channels, first, count)
                       for first in range(0, COUNT, count) for thread in range(8 // channels)]
            lanes, said = self.unpack(packets, block)
            np.testing.assert_array_equal(lanes, self.lanes[:, 4:], said)

    def test_packets_are_counted_however_they_are_cut(self):
        packets = [vdif_packet(self.lanes, thread, 1, first, 100)
                   for first in range(0, COUNT, 100) for thread in range(8)]
        del packets[100], packets[200]
        self.assertIn("510 taken, 2 missing", self.unpack(packets, 4)[1])

    def test_an_option_that_cannot_be_honoured_is_refused_by_name(self):
        plugin, capture = self.plugin(), self.write_bytes("capture", pcap([]))
        of_vdif = "--thread 1", "--channel 1", "--twos-complement", "--symmetric", "--sideband lower", "--band-edge"
        of_spead = "--polarisation 1", "--shift 1", "--wide", "--first-sample 9", "--sync-time 1577836800"
        for design, form, options in (((), "vdif", (*of_spead, "--sample-rate 32000")),
                                      ((), plugin, (*of_vdif, *of_spead, "--sample-rate 32000")),
                                      (("--real",), "spead", (*of_vdif, f"--sample-rate {RATE}")),
                                      (("--channelised",), "vdif", ("--sideband lower", "--band-edge"))):
            self.design("--inputs", 2, "--radius", 1, "--bandwidth", RATE, "--start", START, *design)
            for option in options:
                done = attempt("unpack", self.graph, "--pcap", capture, "--format", form, *option.split())
                self.assertEqual(done.returncode, 2)
                self.assertIn(option.split()[0], done.stderr, form)

    def test_a_receiver_of_the_cluster_refuses_what_contradicts_its_graph(self):
        plugin = self.plugin().resolve()
        shared = self.folder / "shared"
        shared.mkdir()
        shutil.copy(plugin, shared)
        shared.chmod(0o777)
        cases = (("--sample-rate 32000", "contradicts the graph"), ("--band-edge", "--channelised"),
                 (f"--format {plugin}", "is not the build"), (f"--format {shared}/packets.so", "another user can"))
        cluster = self.enterContext(LocalCluster(self.folder / "cluster"))
        for number, (option, words) in enumerate(cases):
            self.design("--inputs", 2, "--radius", 1, "--bandwidth", RATE, "--channelised", "--record", "--source",
                        f"tidelock receive --listen 127.0.0.1:0 --station {{input}} {option}")
            with open(plugin, "ab") as file:
                file.write(b"another build")
            run = cluster.submit(self.graph, name=f"run{number}")
            eventually(lambda: words in str(cluster.status(run=run)["problems"]))

    def test_a_source_specific_group_is_joined_for_its_sender(self):
        self.design("--inputs", 2)
        receiver = self.spawn("unpack", self.graph, "--listen", "232.1.2.3:0", "--interface", "lo", "--sender",
                              "127.0.0.1", stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        self.assertIn(b"listening", receiver.stderr.readline())
        self.assertRegex(Path("/proc/net/mcfilter").read_text(), "0xe8010203 +0x7f000001")

    def test_more_senders_than_the_kernel_can_list_are_heard_all_the_same(self):
        self.design("--inputs", 2)
        most = int(Path("/proc/sys/net/ipv4/igmp_max_msf").read_text())
        senders = ",".join(f"127.0.{n >> 8}.{n & 255}" for n in range(1, most + 2))
        receiver = self.spawn("unpack", self.graph, "--listen", "232.1.2.4:0", "--interface", "lo", "--sender", senders,
                              stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        self.assertIn(b"igmp_max_msf", receiver.stderr.readline())
        self.assertIn(b"listening", receiver.stderr.readline())

    def test_python_logs_a_capture_of_a_plugins_packets(self):
        plugin = self.plugin()
        packets = [own_packet(self.lanes, band, 4, 4, first, 64) for first in range(0, COUNT, 64) for band in range(2)]
        capture = self.write_bytes("capture", pcap((7148, packet) for packet in packets))
        self.design(*BOARDS, "--packet-samples", 64)
        cluster = connect(self.start().dir)
        with self.assertRaisesRegex(BadInput, "cannot load the format"):
            radio.receive(cluster, "board1", capture, format=self.folder / "none.so")
        radio.receive(cluster, "board1", capture, format=plugin)
        logged = cluster.read("board1", feed=True, dtype=np.int8).reshape(-1, 2, 4, 64, 2)
        np.testing.assert_array_equal(logged.transpose(1, 2, 0, 3, 4).reshape(2, 4, -1, 2), self.lanes[:, 4:])

    def spawn(self, *words, **options):
        process = self.enterContext(subprocess.Popen([PROGRAM, *map(str, words)], **options))
        self.addCleanup(process.kill)
        return process

    def test_a_rehearsal_in_vdif_is_logged_by_a_receiver_that_knows_only_its_feeds_name(self):
        self.design(*BOARDS, "--packet-samples", 64)
        where = "--dir", self.start().dir
        frames = tidelock("sky", self.graph, "board1", "--until", 700)
        receiver = self.spawn("receive", *where, "board1", "--listen", "127.0.0.1:7148", "--station", 0, "--until", 700,
                              "--patience", 5, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        self.assertIn(b"listening", receiver.stderr.readline())
        tidelock("digitise", self.graph, "--shape", "board1", "--to", "127.0.0.1:7148", input=frames)
        self.assertEqual(receiver.wait(90), 0)
        self.assertEqual(tidelock("read", *where, "--feed", "board1"), frames)

    def test_32_inputs_in_4_bands_are_recorded_through_a_loss_calibrated_and_imaged(self):
        rounds, samples, bands_hz = 1500, 256, np.array([150e6, 150.4e6, 151.1e6, 152e6])
        delays_s, gains = self.random.uniform(-2e-7, 2e-7, 32), self.random.uniform(0.7, 1.3, 32)
        gains = gains * np.exp(2j * np.pi * self.random.random(32))
        places = self.random.uniform(-400, 400, (32, 2))
        start = int(time.time()) - 30
        sources = [dict(ra_deg=200, dec_deg=-30, flux=1), dict(ra_deg=210.3, dec_deg=-39.8, flux=0.5)]
        sky = self.write_sky(sources, beam_deg=3)

        def design(known_delays_s, *options):
            rows = [f"a{i} {east} {north} 0 {known_delays_s[i]}" for i, (east, north) in enumerate(places)]
            self.design("--layout", self.write("layout", "\n".join(["name east_m north_m up_m delay_s", *rows])),
                        f"--site=-30,{site}", "--dut1", 0, "--start", time.strftime("%FT%T", time.gmtime(start)),
                        "--schedule", self.write("night", "+0 cal 200.0 -30.0 calibrator\n+1.92 deep 210.0 -40.0\n"),
                        "--bands", ",".join(map(str, bands_hz)), "--bandwidth", RATE, "--channels", 16,
                        "--board-inputs", 16, "--packet-samples", 128, "--integration", 160, *options)

        site = round((205 - 280.46 - 360.98565 * (start - 946728000) / 86400 + 180) % 360 - 180, 2)  # Under the fields.
        design(delays_s)
        feeds = []
        for board in range(2):
            frames = tidelock("sky", self.graph, f"board{board}", "--sky", sky, "--until", rounds)
            lanes = np.frombuffer(frames, np.int8).astype(np.float32).view(np.complex64).reshape(-1, 4, 16, 128)
            lanes *= gains[16 * board:16 * board + 16, None]
            feeds.append(np.clip(np.rint(lanes.view(np.float32)), -127, 127).astype(np.int8).tobytes())
        self.assertEqual(len(feeds[0]), rounds * 64 * samples * 2)

        plugin, group = self.plugin(), f"239.80.{os.getpid() & 255}"
        design(0 * delays_s, "--flag-silent", 0, "--source",
               f"tidelock receive --listen {{{group}.1+board}}:7148 --interface lo --station 0 --format {plugin} "
               "--patience 1 --hold 60 --max-gap 600")
        self.night = self.start("--name", "dusk", "--machines", 4)
        self.where = "--dir", self.night.dir
        self.dusk = *self.where, "--run", "dusk"
        self.night.wait_until(lambda status: all(len([each for each in feed["receivers"] if each["pid"]]) == 2
                                                 and all(each["state"] != "absent" for each in feed["receivers"])
                                                 for feed in status["inputs"]))
        digitisers = [self.spawn("digitise", self.graph, "--shape", f"board{board}", "--format", plugin, "--interface",
                                 "lo", "--to", f"{group}.{1 + board}:7148", "--rate", 100,
                                 stdin=self.enterContext(open(self.write_bytes(f"feed{board}", feeds[board]))))
                      for board in range(2)]
        self.night.wait_until(lambda status: all(feed["acked"] > 300 and feed["standby"] for feed in status["inputs"]))
        self.night.kill_machine_of("board0")
        self.assertEqual([each.wait(90) for each in digitisers], [0, 0])
        self.night.wait_for_round(rounds)
        for board in range(2):
            logged = tidelock("read", *self.dusk, "--feed", f"board{board}", "--follow", "--to", rounds)
            self.assertTrue(logged == feeds[board], board)

        tidelock("ms", *self.dusk, "--to", self.folder / "night.ms", "--flag-edges", 2)
        solution = self.write("solution", self.solve(str(self.folder / "night.ms"), bands_hz))
        name = tidelock("recorrelate", *self.dusk, "--orders", solution).decode().strip()
        self.assertTrue(connect(self.night.dir).audit(run=name))
        tidelock("ms", *self.where, "--run", name, "--to", self.folder / "scan{scan}.ms", "--flag-edges", 2)
        self.wsclean(self.folder / "scan2.ms", "-scale", "0.5amin", "-no-update-model-required")
        pixels, place_of = self.image("sky-image.fits")
        x, y = np.rint(place_of(210.3, -39.8)).astype(int)
        self.assertAlmostEqual(pixels[y - 1:y + 2, x - 1:x + 2].max(), 0.5, delta=0.01)

    def write_bytes(self, name, data):
        (self.folder / name).write_bytes(data)
        return self.folder / name

    @staticmethod
    def solve(path, bands_hz):
        """Orders that undo each input's gain and delay, from a calibrator of flux 1 at the centre."""
        rows = table(path, ack=False).query("SCAN_NUMBER == 1 AND ANTENNA1 != ANTENNA2")
        first, second, band = (rows.getcol(name) for name in ("ANTENNA1", "ANTENNA2", "DATA_DESC_ID"))
        data, weights = rows.getcol("DATA")[..., 0], rows.getcol("WEIGHT_SPECTRUM")[..., 0]
        sums, totals = np.zeros((4, 32, 32), complex), np.zeros((4, 32, 32))
        np.add.at(sums, (band, first, second), (data * weights).sum(axis=1))
        np.add.at(totals, (band, first, second), weights.sum(axis=1))
        products = sums / np.maximum(totals, 1e-30)
        products += products.conj().swapaxes(1, 2)
        gains = np.ones((4, 32), complex)
        for _ in range(30):
            products[:, range(32), range(32)] = abs(gains)**2
            values, vectors = np.linalg.eigh(products)
            gains = vectors[..., -1] * np.sqrt(values[:, -1:])
        gains *= np.exp(-1j * np.angle(gains[:, :1]))
        slopes, phases = np.polyfit(bands_hz, np.unwrap(np.angle(gains), axis=0), 1)
        return "".join(f"correct a{i} gain={1 / abs(gains[:, i]).mean()} phase={-np.degrees(phases[i]) % 360} "
                       f"delay={-slopes[i] / (2 * np.pi)}\n" for i in range(32))


if __name__ == "__main__":
    unittest.main()
