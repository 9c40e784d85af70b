"""What the clocks do in a trial, and what it buys: stalls, occupancy, latency, and how the graph takes a frozen node."""
import bisect
import collections
import json
import math
import os
import signal
import statistics
import tomllib

from host import sleep_until

MOST_SAMPLES = 300
FIRST_FREEZE_S = 1
ON_SCHEDULE_S = 0.25  # Later than usual by no more than this.


def clocks(trace_text, status):
    lines = trace_text.split("\n")[:-1]
    if len(lines) < 3:
        return None
    heading, *samples = map(json.loads, [lines[0], *lines[1::1 + len(lines) // MOST_SAMPLES]])
    ticks, stalled = (samples[-1][key] - samples[0][key] for key in ("ticks", "stalled_ticks"))
    bounds = [link["bound"] for link in heading["links"]]
    return {"stalled": stalled / max(1, ticks),
            "ticks_a_second": ticks / len(heading["nodes"]) / (samples[-1]["time_s"] - samples[0]["time_s"]),
            "centred": statistics.fmean(bound <= 4 * frames <= 3 * bound
                                        for sample in samples for frames, bound in zip(sample["occupancies"], bounds)),
            "states": collections.Counter(node.get("clock", "") for node in status["nodes"])}


def least_delays(graph: dict) -> dict[str, int]:
    """By node: round r of the feeds first shows in this much later a round."""
    usual = graph.get("defaults", {}).get("delay", 32)
    readers = {link["to"] for link in graph.get("link", [])}
    delays, before = {node["name"]: math.inf if node["name"] in readers else 0 for node in graph["node"]}, None
    while delays != before:
        before = dict(delays)
        for link in graph.get("link", []):
            delays[link["to"]] = min(delays[link["to"]], delays[link["from"]] + link.get("delay", usual))
    return delays


def least_delay(graph_text, output):
    graph = tomllib.loads(graph_text)
    return next(least_delays(graph)[each["from"]] for each in graph["output"] if each["name"] == output)


def latencies_ms(reader, schedule, lead):
    """As (wait, rounds): from an antenna's having a frame, to the reader's having the first round that depends on it."""
    waits = collections.Counter()
    for (_, first), (at, end) in zip(reader.arrivals, reader.arrivals[1:]):
        if schedule.counted_from <= at <= schedule.end:
            waits[round(1000 * (at - schedule.sampled_at(first - lead)))] += end - first
    return sorted(waits.items())


def plan_freezes(options, status, schedule):
    """Evenly over the time that is counted."""
    if not options.freeze:
        return []
    name, *lengths = options.freeze
    node = next(node for node in status["nodes"] if node["name"] == name)
    each_s = (options.seconds - FIRST_FREEZE_S) / len(lengths)
    starts = [schedule.counted_from + FIRST_FREEZE_S + i * each_s for i in range(len(lengths))]
    return [{"machine": node["machine"], "pid": node["pid"], "at": at, "seconds": float(seconds), "watched_until": at + each_s}
            for at, seconds in zip(starts, lengths)]


def inflict(freezes):
    for freeze in freezes:
        for number, at in ((signal.SIGSTOP, freeze["at"]), (signal.SIGCONT, freeze["at"] + freeze["seconds"])):
            sleep_until(at)
            os.kill(freeze["pid"], number)


def aftermath(freeze, reader, schedule):
    start, end = freeze["at"], freeze["watched_until"]
    lags = [(at, at - schedule.sampled_at(rounds)) for at, rounds in reader.arrivals if at <= end]
    usual = lags[bisect.bisect(lags, (start,)) - 1][1]
    woke = start + freeze["seconds"]
    late = [at for at, lag in lags if at > woke and lag > usual + ON_SCHEDULE_S]
    return {"seconds": freeze["seconds"], "longest_gap_s": reader.longest_gap(start, end),
            "on_schedule_after_s": None if lags[-1][1] > usual + ON_SCHEDULE_S else max(late, default=woke) - woke}
