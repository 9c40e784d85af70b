"""Where a trial's time went. The job is all the rounds of the sky that reached the reader."""
import argparse
import bisect
import collections
import json
import statistics
import tomllib
from dataclasses import dataclass

import pacing
from report import spread

LAST_SHOWN = 8
FULL_QUEUE_BYTES = 2 << 20  # Far more than a sound network has on its way.


@dataclass
class Worker:
    """A feed's log, or a node."""
    name: str
    host: int
    finished_s: float
    waits: list[str]


def run(options: argparse.Namespace) -> None:
    result = json.loads(options.result.read_text())
    graph = tomllib.loads(result["graph"])
    delays = pacing.least_delays(graph)
    ended_at, read = result["arrivals"][-1]
    ended_s, rounds = ended_at - result["start"], read - max(delays[output["from"]] for output in graph["output"])
    ended_s = min(ended_s, result["looks"][-1]["at"])
    rounds = min(rounds, *(done - delays[node["name"]] for node, done
                           in zip(result["status"]["nodes"], result["looks"][-1]["rounds"])))
    print(f"{rounds} rounds in {ended_s:.1f} s")
    phases = phases_of(result, graph, delays, rounds)
    for name, workers in phases.items():
        print(describe_phase(name, workers))
    usual_end_s = max(share_finished(workers, 0.9) for workers in phases.values())
    hosts = {machine["host"]: shares(machine, usual_end_s) for machine in result["machines"]}
    print(f"up to {usual_end_s:.1f} s, on the least, the median and the most of the machines:")
    for what in next(iter(hosts.values())):
        print(f"  {what}: {spread([host[what] for host in hosts.values()], '.2f')}")
    print("the machines that the others had most queued for:")
    awaited: collections.Counter[int] = collections.Counter()
    for machine in result["machines"]:
        awaited.update(dict(machine["samples"]["queued_for"]))
    for host, queued in awaited.most_common(LAST_SHOWN):
        print(f"  {queued / 1e6:.1f} MB for {describe_host(host, hosts, phases)}")
    for name, workers in phases.items():
        print(f"the last of {name}:")
        for worker in workers[:-1 - min(LAST_SHOWN, len(workers) // 16 + 1):-1]:
            print(f"  {worker.finished_s:.1f} s, {describe_waits(worker.waits)}: "
                  + describe_host(worker.host, hosts, phases))


def phases_of(result: dict, graph: dict, delays: dict[str, int], rounds: int) -> dict[str, list[Worker]]:
    looks, status = result["looks"], result["status"]
    stages = {node["name"]: node["stage"] for node in graph["node"]}

    def time_of(column: str, place: int, wanted: int) -> float:
        counts = [look[column][place] for look in looks]
        after = min(len(looks) - 1, max(1, bisect.bisect_left(counts, wanted)))
        share = (wanted - counts[after - 1]) / max(1, counts[after] - counts[after - 1])
        return looks[after - 1]["at"] + share * (looks[after]["at"] - looks[after - 1]["at"])

    phases = collections.defaultdict(list)
    for place, feed in enumerate(status["inputs"]):
        phases["logs"].append(Worker(feed["name"], int(feed["machines"][0][1:]), time_of("acked", place, rounds), []))
    for place, node in sorted(enumerate(status["nodes"]), key=lambda each: delays[each[1]["name"]]):
        finished_s = time_of("rounds", place, rounds + delays[node["name"]])
        waits = [look["waits_for"][place] for look in looks if 0 < look["at"] <= finished_s]
        phases[stages[node["name"]]].append(Worker(node["name"], int(node["machine"][1:]), finished_s, waits))
    return {name: sorted(workers, key=lambda worker: worker.finished_s) for name, workers in phases.items()}


def share_finished(workers: list[Worker], share: float) -> float:
    return workers[round(share * (len(workers) - 1))].finished_s


def describe_phase(name: str, workers: list[Worker]) -> str:
    half, most, last = (share_finished(workers, share) for share in (0.5, 0.9, 1))
    waits = describe_waits([wait for worker in workers for wait in worker.waits])
    return f"  {len(workers)} {name}: half by {half:.1f} s, 90% by {most:.1f}, the last at {last:.1f}; {waits}"


def describe_waits(waits: list[str]) -> str:
    counts = collections.Counter(waits).most_common()
    return "waiting for " + (", ".join(f"{what} {count / len(waits):.0%}" for what, count in counts) or "-")


def shares(machine: dict, until_s: float) -> dict[str, float]:
    samples = machine["samples"]
    last = max(1, bisect.bisect(samples["at"], until_s) - 1)

    def rate(name: str) -> float:
        return (samples[name][last] - samples[name][0]) / (samples["at"][last] - samples["at"][0])

    return {"cores busy": rate("busy"), "stolen": rate("stolen"), "idle": rate("idle") + rate("for_disk"),
            "disk busy": rate("disk_s"),
            "sockets full": statistics.fmean(each > FULL_QUEUE_BYTES for each in samples["queued_bytes"][:last]),
            "MB queued": statistics.fmean(samples["queued_bytes"][:last]) / 1e6,
            "Gbit/s in": rate("bytes_in") * 8e-9, "out": rate("bytes_out") * 8e-9,
            "kpackets/s": rate("packets_out") / 1e3, "% resent": 100 * rate("resent") / max(1, rate("packets_out"))}


def describe_host(host: int, hosts: dict[int, dict[str, float]], phases: dict[str, list[Worker]]) -> str:
    work = " ".join(worker.name for name, workers in phases.items() if name != "input"
                    for worker in workers if worker.host == host)
    return f"m{host} ({work}) " + ", ".join(f"{what} {value:.2f}" for what, value in hosts.get(host, {}).items())
