#!/usr/bin/env python3
"""judge.py RECORD: checks a record against each promise in PROMISES.md. Each check yields its breaches."""
import itertools
import sys
from pathlib import Path

import timing
from history import History, load_digests
from shards import owed, worth


def first_wrong(h, reader):
    right = h.right[reader.log][reader.first:reader.end]
    if right == reader.digests:
        return None
    pairs = itertools.zip_longest(right, reader.digests)
    return reader.first + next(i for i, (wanted, got) in enumerate(pairs) if wanted != got)


def wrong_reads(h, logs):
    for reader in h.readers:
        if reader.log in logs and (round_ := first_wrong(h, reader)) is not None:
            yield f"{reader.title} got other bytes for round {round_}"


def output(h):
    """Every frame that any reader got is the right one for its round, given the acknowledged input."""
    yield from wrong_reads(h, h.graph.outputs)


def contradicted(h, feeder, end):
    return any(voice != feeder.voice for voice in h.voices[feeder.log][feeder.first:end])


def acknowledged(h):
    """A round is acknowledged only if it was sent, to senders of one set of bytes, and reads back as those."""
    for feed, voices in h.voices.items():
        if None in voices:
            yield f"round {voices.index(None)} of {feed} counts as durable, but nobody sent it"
    for feeder in h.feeders:
        if contradicted(h, feeder, min(feeder.end, feeder.exit.sent)):
            yield f"{feeder.title} was acknowledged to {feeder.end}, and so was a sender of other bytes"
    yield from wrong_reads(h, h.graph.feeds)
    for archive in h.events["archive"]:
        held = load_digests(h.folder / archive.digests)
        if held != h.right[archive.log][archive.first:archive.first + len(held)]:
            yield f"an archive has other bytes for {archive.log}"


def could_not_start(client):
    """A client that finds no etcd to begin with, or one that has yet to be recovered, may say so and fail."""
    excuses = ("cannot reach", "tidelock recover")
    return client.exit.code == 1 and not client.steps and any(excuse in client.exit.errors for excuse in excuses)


def feeds(h):
    """`feed` exits 0 when all is acknowledged, 2 for a conflict, a gap or part of a frame, and never gives up."""
    for feeder in h.feeders:
        end = feeder.exit
        if end.killed or could_not_start(feeder):
            continue
        conflict = contradicted(h, feeder, end.sent)
        maybe_gap = feeder.first > h.durable(feeder.log, feeder.t)
        too_late = feeder.role != "antenna" and h.trimmed_under(feeder, feeder.first)
        unacknowledged = end.sent > max(feeder.end, feeder.first)
        if end.code == 0 and (conflict or end.scraps or unacknowledged):
            yield f"{feeder.title} exited 0 at {feeder.end} of {end.sent} (conflict: {conflict}, scraps: {end.scraps})"
        if end.code != 0 and not (end.code == 2 and (conflict or maybe_gap or end.scraps or too_late)):
            yield f"{feeder.title} exited {end.code} with nothing wrong in its input: {end.errors.strip()}"


def kept(h):
    """Whatever anybody was told is durable can be read from then on, to its end, in whole frames."""
    for reader in h.readers:
        end = reader.exit
        promised = h.durable(reader.log, h.next_resume(reader.t) if reader.follow else reader.t)
        if reader.to is not None:
            promised = min(promised, reader.to)
            if reader.end > reader.to:
                yield f"{reader.title} went past --to {reader.to}"
        if end.scraps and not end.killed:
            yield f"{reader.title} ended in the middle of a frame"
        if end.code == 0 and reader.end < promised:
            yield f"{reader.title} ended at {reader.end} with exit code 0, but {promised} rounds were durable"
        must_succeed = reader.role == "final" or (reader.follow and not end.killed and not could_not_start(reader))
        gone = reader.end in h.lost(reader.log) or h.trimmed_under(reader, reader.end)
        if end.code != 0 and must_succeed and not gone:
            yield f"{reader.title} failed at {reader.end} with code {end.code}: {end.errors.strip()}"
        if end.code not in (0, 1) and not end.killed:
            yield f"{reader.title} exited {end.code}: {end.errors.strip()}"
    for log in h.graph.frame_bytes:
        if h.trimmed(log) > h.expendable(log):
            yield f"{log} was trimmed to {h.trimmed(log)} of {h.durable(log)}, which --retain does not allow"
    if {reader.log for reader in h.readers if reader.role == "final"} != set(h.graph.frame_bytes):
        yield "the record does not end with a reading of everything"


def going_back(series):
    """In (event, name, value), the values below one that was already known when their status was asked for."""
    seen = {}
    for event, name, value in series:
        earlier = seen.setdefault(name, [])
        most = next((most for t, most in reversed(earlier) if t < event.asked), 0)
        if value < most:
            yield f"{name} went from {most} to {value} at {event.t:.2f}"
        earlier.append((event.t, max(value, earlier[-1][1] if earlier else 0)))


def forward(h):
    """`acked` and `saved` never go back, in status or from a feeder."""
    def unheard(event, log):  # Without etcd, only the absent disks that status names for this log can know its count.
        return any("the recovery has not heard" in problem and problem.split()[1] == log["name"]
                   for problem in event.status["problems"])
    yield from going_back((event, f"status of {log['name']}", count) for event, log, count in h.status_logs()
                          if not unheard(event, log) and not h.is_given_up(event))
    for feeder in h.feeders:
        for before, after in itertools.pairwise([feeder.first] + [step.end for step in feeder.steps]):
            if after < before:
                yield f"{feeder.title} printed acked {after} after {before}"


def bounds(h):
    """No link holds more than its bound: by status, and by the rounds of its two nodes when the graph is at rest."""
    for event in h.events["status"]:
        for link, shown in zip(h.graph.links, event.status["links"]):
            if not 0 <= shown["occupancy"] <= link["bound"] or shown["peak"] > link["bound"]:
                yield f"{shown} at {event.t:.2f}, but the bound is {link['bound']}"
    for event in h.events["standstill"]:
        rounds = {node["name"]: node["round"] for node in event.status["nodes"]}
        for link in h.graph.links:
            if not 0 <= (held := link["delay"] + rounds[link["from"]] - rounds[link["to"]]) <= link["bound"]:
                yield f"the link from {link['from']} to {link['to']} holds {held} of {link['bound']}"


def counters(h):
    """`peak` and `restarts` cover the whole run, so the last status has the most of each."""
    for event in h.events["status"][-1:]:
        for table, key in (("links", "peak"), ("nodes", "restarts")):
            for i, last in enumerate(event.status[table]):
                most = max(each.status[table][i][key] for each in h.events["status"] if each.status[table])
                if last[key] < most:
                    yield f"{key} of {table}[{i}] was once {most}, and is {last[key]} at the end"


def schedule(h):
    """No output gets ahead of the rate, counted from before the graph was submitted."""
    for reader in h.readers:
        for step in reader.steps if reader.log in h.graph.outputs else ():
            if step.end > (step.t - h.submit.t) * h.graph.rate + 1:
                yield f"{reader.title} had {step.end} rounds after {step.t - h.submit.t:.3f} s"
                break


def copies(h):
    """Whenever the disks were searched, the right bytes of every durable round would have outlived any one machine.

    And any two, for the logs of which a scenario knows that they were owed that.
    """
    for why, disks in h.searches().items():
        began = min(disk.began for disk in disks)
        machines = {log: event.machines for event in h.events["redundant"] if event.why == why for log in event.logs}
        for log in h.graph.frame_bytes:
            pieces, lost = h.sound_pieces(disks, log), h.lost(log)
            first = max(h.trimmed(log), h.expendable(log, began))
            short = [r for r in range(first, h.durable(log, began))
                     if r not in lost and worth(frozenset(pieces[r])) < owed(pieces[r], machines.get(log, 2))]
            if short:
                yield (f"{why}: {len(short)} rounds of {log}, {short[0]} to {short[-1]}, are on too few disks; "
                       f"the first is on {sorted(map(tuple, pieces[short[0]]))} as (machine, epoch, shard, k)")


def progress(h):
    """After each fault that leaves enough to go on with, new input is acknowledged and comes out. No run fails."""
    for wait in h.events["awaited"]:
        ends = {log: h.durable(log, wait.t + 0.001) for log in wait.logs}
        for log in ends.keys() & h.graph.outputs.keys():
            ends[log] = max((step.end for reader in h.readers if (reader.role, reader.log) == ("follower", log)
                             for step in reader.steps if step.t <= wait.t), default=0)
        if min(ends.values()) < wait.target:
            problems = [each.status["problems"] for each in h.events["status"] if each.t < wait.t][-1:]
            yield f"{wait.why}: stuck at {ends}, short of {wait.target}; status says {problems}"
    for failure in {event.status["failure"] for event in h.events["status"] if event.status["state"] == "failed"}:
        if not h.events["loss"]:
            yield f"the run failed: {failure}"


def repair(_):
    """Lost copies and shards come back, and a machine that returns is taken back."""
    return ()


def isolation(_):
    """When nodes are killed no other process restarts, and no agent dies by itself."""
    return ()


def messages(_):
    """A full disk, and rounds that are lost for good, are named exactly."""
    return ()


CHECKS = [output, acknowledged, kept, copies, bounds, forward, feeds, progress, repair, isolation, messages, schedule,
          counters]


def verdicts(h):
    """The breaches of each promise. What only a scenario could know to expect, it has written into the record."""
    found = {check.__name__: list(check(h)) for check in CHECKS}
    for each in h.events["expect"]:
        if each.got != each.expected:
            found[each.promise].append(f"{each.what}: expected {each.expected}, got {each.got}")
    return found


def pronounce(folder):
    """Prints the timing and the verdict, and returns an exit code."""
    h = History(folder)
    found = verdicts(h)
    print("\n".join(timing.report(h)))
    for name, breaches in found.items():
        for breach in breaches[:3]:
            print(f"BROKEN {name} ({len(breaches)}): {breach}")
    broken = [name for name, breaches in found.items() if breaches]
    print("verdict:", f"BROKEN: {', '.join(broken)}" if broken else "every promise holds", flush=True)
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(pronounce(Path(sys.argv[1])))
