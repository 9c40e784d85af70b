"""The judge can fail: one real record that it accepts, doctored in one way for each promise."""
import json
import shutil
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from support.scenarios import Scenario

import judge
from history import History, load_digests
from record import Recorder


class Judge(Scenario):
    @classmethod
    def setUpClass(cls):
        cls.scratch = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls().holds("quiet", f"--record={cls.scratch / 'real'}")

    def setUp(self):
        self.folder = shutil.copytree(self.scratch / "real", self.scratch / "doctored")
        self.addCleanup(shutil.rmtree, self.folder)
        self.events = [json.loads(line) for line in (self.folder / "events.jsonl").read_text().splitlines()]
        self.follower = self.last("start", role="follower")

    def all(self, kind, **fields):
        return [event for event in self.events if event["kind"] == kind and fields.items() <= event.items()]

    def last(self, kind, **fields):
        return self.all(kind, **fields)[-1]

    def add_feeder(self, code, acked):
        """A rival for the first 5 rounds, at the end of the record."""
        common = {"t": self.events[-1]["t"], "id": 10**6}
        self.events += [common | {"kind": "start", "verb": "feed", "log": "feed0", "first": 0, "voice": 99, "role": "rival"},
                        *[common | {"kind": "progress", "end": 5}] * acked,
                        common | {"kind": "exit", "code": code, "killed": False, "errors": "", "sent": 5, "scraps": 0}]

    def edit_digests(self, name, edit):
        digests = load_digests(self.folder / name)
        edit(digests)
        (self.folder / name).write_bytes(digests)

    def breaks(self, *promises):
        (self.folder / "events.jsonl").write_text("".join(json.dumps(event) + "\n" for event in self.events))
        broken = {name for name, breaches in judge.verdicts(History(self.folder)).items() if breaches}
        self.assertEqual(broken, set(promises))

    def test_a_refused_rival_breaks_nothing(self):
        self.add_feeder(code=2, acked=False)
        self.breaks()

    def test_a_skipped_and_a_repeated_frame(self):
        self.edit_digests(f"{self.follower['id']}.crc", lambda digests: digests.insert(90, digests.pop(50) and digests[89]))
        self.breaks("output")

    def test_two_frames_out_of_order_on_reading_again(self):
        reader = self.last("start", role="final", log="out0")
        self.edit_digests(f"{reader['id']}.crc", lambda digests: digests.insert(7, digests.pop(8)))
        self.breaks("output")

    def test_output_that_was_made_from_other_input(self):
        for feeder in self.all("start", verb="feed", log="feed0"):
            feeder["voice"] += 5000
        self.breaks("output", "acknowledged", "copies")

    def test_input_that_reads_back_changed(self):
        reader = self.last("start", role="final", log="feed0")
        self.edit_digests(f"{reader['id']}.crc", lambda digests: digests.__setitem__(0, digests[0] ^ 1))
        self.breaks("acknowledged")

    def test_an_archive_of_other_input(self):
        reader = self.last("start", role="final", log="feed0")
        self.events.append({"t": reader["t"], "kind": "archive", "log": "feed0", "first": 0, "digests": f"{reader['id']}.crc"})
        self.breaks()
        self.events[-1]["first"] = 1
        self.breaks("acknowledged")

    def test_two_senders_acknowledged_for_one_round(self):
        self.add_feeder(code=2, acked=True)
        self.breaks("acknowledged")

    def test_other_bytes_that_are_not_refused(self):
        self.add_feeder(code=0, acked=False)
        self.breaks("feeds")

    def test_acknowledged_input_that_is_gone_at_the_end(self):
        reader = self.last("start", role="final", log="feed0")
        self.edit_digests(f"{reader['id']}.crc", lambda digests: digests.pop())
        self.last("progress", id=reader["id"])["end"] -= 1
        self.breaks("kept")

    def test_a_follower_that_gives_up(self):
        self.last("exit", id=self.follower["id"])["code"] = 1
        self.breaks("kept")

    def test_a_round_on_only_one_disk(self):
        disks, = History(self.folder).searches().values()
        for files in [disk.found["out0"] for disk in disks if disk.found["out0"]][1:]:
            for *_, name in files:
                self.edit_digests(name, lambda digests: digests.reverse())
        self.breaks("copies")

    def test_saved_going_back(self):
        self.last("status")["status"]["outputs"][0]["saved"] = 1
        self.breaks("forward")

    def test_a_peak_above_the_bound(self):
        link = self.last("status")["status"]["links"][0]
        link["peak"] = link["bound"] + 1
        self.breaks("bounds")

    def test_a_writer_that_is_further_ahead_than_status_admits(self):
        next(node for node in self.last("standstill")["status"]["nodes"] if node["name"] == "sky")["round"] += 1
        self.breaks("bounds")

    def test_a_forgotten_peak(self):
        self.last("status")["status"]["links"][0]["peak"] = 0
        self.breaks("counters")

    def test_running_ahead_of_the_schedule(self):
        self.last("submit")["t"] = self.follower["t"] + 1
        self.breaks("schedule")

    def test_progress_that_never_resumed(self):
        self.last("awaited")["target"] += 1000
        self.breaks("progress")

    def test_a_second_copy_that_never_came_back(self):
        self.last("expect", promise="repair")["got"] = [["out0", [{"from": 0, "to": 9}], []]]
        self.breaks("repair")


class Antenna(unittest.TestCase):
    def test_it_is_not_sent_backwards_by_a_silence_that_begins_as_it_looks_at_the_time(self):
        antenna = mock.Mock(sent=0)
        recorder = mock.Mock(antennas={"feed0": antenna}, limit=1000, _held_until={"feed0": 0})
        recorder._over.wait.side_effect = [False, True]
        recorder.due.side_effect = [100, -400_000_000]
        recorder.graph.up_to.return_value = 256
        Recorder._transmit(recorder, "feed0")
        antenna.send.assert_called_once_with(100)


if __name__ == "__main__":
    unittest.main()
