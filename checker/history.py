"""A record, read back: who was told what, and when."""
import bisect
import itertools
import json
import zlib
from array import array
from collections import defaultdict
from functools import cached_property
from types import SimpleNamespace

from oracle import Pool, digests, right_digests
from shapes import Graph
from shards import WHOLE, Piece, encode, shard_bytes


def load_digests(path):
    return array("I", path.read_bytes() if path.exists() else b"")


class History:
    def __init__(self, folder):
        self.folder = folder
        self.graph = Graph((folder / "graph.toml").read_text())
        self.pool = Pool(folder, self.graph)
        self.events = defaultdict(list)
        with open(folder / "events.jsonl") as lines:
            for line in lines:
                event = SimpleNamespace(**json.loads(line))
                self.events[event.kind].append(event)
        self.submit = SimpleNamespace(**{"retain": None} | vars(self.events["submit"][0]))

        clients = {start.id: start for start in self.events["start"]}
        for client in clients.values():
            client.steps, client.end = [], client.first
            client.title = f"{client.verb} {client.id} ({client.role}, {client.log} from {client.first})"
        for step in self.events["progress"]:
            clients[step.id].steps.append(step)
            clients[step.id].end = step.end
        for exit_ in self.events["exit"]:
            clients[exit_.id].exit = exit_
        self.feeders = [client for client in clients.values() if client.verb == "feed"]
        self.readers = [client for client in clients.values() if client.verb == "read"]
        for reader in self.readers:
            reader.digests = load_digests(folder / f"{reader.id}.crc")

    def searches(self):
        """For each occasion on which the disks were searched, what was found on each machine."""
        occasions = defaultdict(list)
        for path in sorted(self.folder.glob("search-*.json")):
            findings = SimpleNamespace(**json.loads(path.read_text()))
            occasions[findings.why].append(findings)
        return occasions

    def sound_pieces(self, disks, log):
        """For each round, the copies and shards that one search found with the right bytes."""
        pieces = defaultdict(set)
        for machine, files in {disk.machine: disk.found[log] for disk in disks}.items():
            for epoch, shard, k, first, name in files:
                found, piece = load_digests(self.folder / name), Piece(machine, epoch, shard, k)
                right = self._right_shards(log, shard, k, first, first + len(found))
                for round_, digest, wanted in zip(itertools.count(first), found, right):
                    if digest == wanted:
                        pieces[round_].add(piece)
        return pieces

    def _right_shards(self, log, shard, k, first, end):
        if shard == WHOLE:
            return self.right[log][first:end]
        if log not in self.voices:
            return []  # Outputs are promised whole copies.
        size = self.graph.frame_bytes[log]
        frames = [self.pool.frame(voice or 0, round_, size)
                  for round_, voice in enumerate(self.voices[log][first:end], first)]
        return digests(encode(frames, shard, k), shard_bytes(size, k)) if frames else []

    def status_logs(self):
        """Each feed and output in each status: the event, the entry, and its count of durable rounds."""
        for event in self.events["status"]:
            for log in event.status["inputs"] + event.status["outputs"]:
                yield event, log, log.get("acked", log.get("saved"))

    @cached_property
    def _told(self):
        told = {log: [(0, 0)] for log in self.graph.frame_bytes}
        for client in self.feeders + self.readers:
            told[client.log] += [(step.t, step.end) for step in client.steps]
        for event, log, count in self.status_logs():
            told[log["name"]].append((event.t, count))
        return {log: list(itertools.accumulate(sorted(news), lambda most, new: (new[0], max(most[1], new[1]))))
                for log, news in told.items()}

    def durable(self, log, t=float("inf")):
        """How many rounds anybody had been told were durable, before time t."""
        return self._told[log][bisect.bisect_left(self._told[log], (t, 0)) - 1][1]

    def next_resume(self, t):
        return min((event.t for event in self.events["resume"] if event.t > t), default=float("inf"))

    def is_given_up(self, status):
        """Whether it was asked for after the operator gave up disks, and before those were back and had been heard."""
        backs = [event.t for event in self.events["taken_back"]] + [float("inf")]
        return any(given.t < status.t and status.asked < back for given, back in zip(self.events["given_up"], backs))

    def lost(self, log):
        """The rounds of which the test itself destroyed every copy."""
        return {round_ for loss in self.events["loss"] if loss.log == log for round_ in range(loss.first, loss.end)}

    def trimmed(self, log):
        return max((entry["first"] for _, entry, _ in self.status_logs() if entry["name"] == log), default=0)

    def expendable(self, log, t=float("inf")):
        """The rounds below this may have been trimmed by time t, even if no status had yet said so."""
        return max(0, self.durable(log, t) - self.submit.retain) if self.submit.retain else 0

    def trimmed_under(self, client, round_):
        """Whether the client said that this round was trimmed, and the next status shows that it may have been."""
        then = min((event.t for event in self.events["status"] if event.asked > client.exit.t), default=float("inf"))
        return "trimmed" in client.exit.errors and round_ < self.expendable(client.log, then + 0.001)

    def sent_digest(self, feed, voice, round_):
        return zlib.crc32(self.pool.frame(voice, round_, self.graph.frame_bytes[feed]))

    @cached_property
    def voices(self):
        """For each durable round of each feed, whose bytes it is.

        That is whoever was first told "acked". A round that was logged while its sender heard nothing belongs to the
        sender whose bytes were read back.
        """
        voices = {feed: [None] * self.durable(feed) for feed in self.graph.feeds}
        claims = [(step.t, first, min(step.end, feeder.exit.sent), feeder) for feeder in self.feeders
                  for first, step in zip([feeder.first] + [step.end for step in feeder.steps], feeder.steps)]
        for _, first, end, feeder in sorted(claims, key=lambda claim: -claim[0]):
            voices[feeder.log][first:end] = [feeder.voice] * (end - first)
        for feed, chosen in voices.items():
            feeders = [feeder for feeder in self.feeders if feeder.log == feed]
            readers = [reader for reader in self.readers if reader.log == feed]
            for round_ in (round_ for round_, voice in enumerate(chosen) if voice is None):
                senders = [feeder.voice for feeder in feeders if feeder.first <= round_ < feeder.exit.sent]
                read = {each.digests[round_ - each.first] for each in readers if each.first <= round_ < each.end}
                matching = [voice for voice in senders if self.sent_digest(feed, voice, round_) in read]
                chosen[round_] = (matching or senders or [None])[0]
        return voices

    @cached_property
    def right(self):
        """For each feed and output, the digest that each round must have."""
        voices = {feed: [voice or 0 for voice in chosen] for feed, chosen in self.voices.items()}
        # An output may be ahead of the last news of a feed, by rounds that only the antenna can have sent.
        for feed in self.graph.feeds:
            antennas = [each for each in self.feeders if (each.log, each.role) == (feed, "antenna")]
            voices[feed] += [antennas[-1].voice] * (max(each.exit.sent for each in antennas) - len(voices[feed]))
        offsets = {feed: array("I", map(self.pool.offset, chosen, itertools.count()))
                   for feed, chosen in voices.items()}
        right = right_digests(self.graph, self.pool, offsets, max(map(self.durable, self.graph.outputs)))
        for feed, chosen in voices.items():
            right[feed] = array("I", (self.sent_digest(feed, voice, round_) for round_, voice in enumerate(chosen)))
        return right
