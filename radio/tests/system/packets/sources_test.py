"""Receivers and generators that the cluster starts by itself."""
import os
import signal
import socket
import threading
import time
import unittest

from receive_test import FLAGGED, FRAME, GRAPH, PER_SECOND, VDIF, Case, frame, packet
from radio_support.scratch import Run, named, tidelock


class Receivers(Case):
    def start(self, standby, hold=120):
        self.group = (f"239.78.{os.getpid() >> 8 & 255}.{os.getpid() & 255}", 7148)
        command = f"tidelock receive --listen {self.group[0]}:7148 --station 0 --interface lo --hold {hold} " + " ".join(map(str, VDIF))
        graph = GRAPH.replace('stage = "input"', f'stage = "input", source = "{command}"' + ", standby = false" * (not standby))
        self.cluster = Run(self.file("graph.toml", graph.encode()), self.scratch / "cluster", "--machines", 5)
        self.addCleanup(self.cluster.close)
        self.cluster.wait_until(lambda status: status["inputs"] and status["inputs"][0]["source_pid"])

    def start_digitiser(self):
        self.sent, self.stopping = 0, threading.Event()
        digitiser = threading.Thread(target=self.digitise)
        digitiser.start()
        self.addCleanup(digitiser.join)
        self.addCleanup(self.stopping.set)
        self.first = self.await_more()["acked"]  # The receiver may have missed the first packets.

    def digitise(self):
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton("127.0.0.1"))
        while not self.stopping.is_set():
            self.socket.sendto(packet(self.sent), self.group)
            self.sent += 1
            time.sleep(2 / PER_SECOND)

    def await_dish(self, holds):
        return self.cluster.wait_until(lambda status: status["inputs"] and holds(status["inputs"][0]))["inputs"][0]

    def await_more(self):
        sent = self.sent
        return self.await_dish(lambda dish: dish["acked"] > sent + 100)

    def signal_head(self, dish, number):
        group = named(self.cluster.wait_until(lambda status: True)["machines"], dish["machines"][0])["pid"]
        os.killpg(group, number)
        return group

    def flagged_rounds(self):
        logged = tidelock("read", "--dir", self.cluster.dir, "--feed", "dish")
        frames = [logged[at:at + FRAME] for at in range(0, len(logged), FRAME)]
        self.assertEqual([n for n, each in enumerate(frames) if each not in (frame(n), FLAGGED)], [])
        return [n for n, each in enumerate(frames) if each == FLAGGED]

    def test_a_standby_has_every_sample_when_the_head_freezes_or_dies_or_its_receiver_does(self):
        self.start(standby=True)
        self.start_digitiser()
        for fault in ("freeze", "kill", "kill the receiver"):
            dish = self.await_dish(lambda dish: dish["standby"] and dish["open"])
            if fault == "kill the receiver":
                os.kill(dish["source_pid"], signal.SIGKILL)
            else:
                group = self.signal_head(dish, signal.SIGSTOP if fault == "freeze" else signal.SIGKILL)
            self.await_dish(lambda now: now["source_pid"] not in (0, dish["source_pid"]))
            self.await_more()
            if fault == "freeze":
                os.killpg(group, signal.SIGCONT)
            self.cluster.wait_until(lambda status: status["inputs"][0]["machines"][0] == named(status["nodes"], "dish")["machine"]
                                    and not status["problems"])
            self.await_more()
            self.assertEqual([n for n in self.flagged_rounds() if n >= self.first], [], fault)

    def test_a_standby_that_gets_no_packets_is_not_warm(self):
        self.start(standby=True)
        status = self.cluster.wait_until(lambda status: any("has supplied nothing" in each for each in status["problems"]))
        self.assertIsNone(status["inputs"][0]["standby"])

    def test_without_one_the_time_between_is_flagged_and_counted(self):
        self.start(standby=False, hold=60)  # A frozen head is waited for as long as that.
        self.start_digitiser()
        before = len(self.flagged_rounds())
        dish = self.await_dish(lambda dish: dish["flagged"] == before)
        self.signal_head(dish, signal.SIGSTOP)
        self.await_more()
        flagged = len(self.flagged_rounds())
        self.assertGreater(flagged, before)
        self.await_dish(lambda dish: dish["flagged"] >= flagged - before)
        self.assertRegex(tidelock("status", "--dir", self.cluster.dir), rb"flagged, for want of samples: \d+ rounds of feed dish")


class Correlator(Case):
    def test_one_template_gives_each_input_its_command(self):
        graph = tidelock("correlator", "--inputs", 2, "--polarisations", 2, "--standby", "--source",
                         'rx "{239.1.0.255+antenna}:{7148+polarisation}" {input} ${HOME} {from}').decode()
        self.assertIn('name = "ant1_y"\nstage = "input"\nsource = "rx \\"239.1.1.0:7149\\" 3 ${HOME} {from}"\nstandby = true', graph)

    def test_the_sky_is_a_source_that_needs_no_file(self):
        graph = self.file("graph.toml", tidelock("correlator", "--inputs", 2, "--channels", 16, "--bandwidth", 256_000,
                                                 "--source", "tidelock sky --from {from}"))
        tidelock("run", graph, "--dir", self.scratch / "cluster", "--rounds", 700, "--rate", "max")
        self.assertTrue(tidelock("read", "--dir", self.scratch / "cluster", "--feed", "ant1")
                        == tidelock("sky", graph, "ant1", "--until", 700))


if __name__ == "__main__":
    unittest.main()
