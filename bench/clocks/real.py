#!/usr/bin/env python3
"""The clocks on real processes, with every byte checked. Meant for an idle host of 32 cores. Prints Markdown tables.

    bench/clocks/real.py drift step squeeze pause         greedy and elastic pacing
    bench/clocks/real.py drift --with barrier             other pacings
    bench/clocks/real.py chain live_chain observatory     what the three pacings cost
    bench/clocks/real.py live_chain --rate 1000           feed the live cases at another rate
    bench/clocks/real.py step --traces DIR                keep the traces, for tools/plot_trace.py
"""
import argparse
import contextlib
import functools
import math
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import ROOT, SCRATCH, Cluster, Graph, Observation, Trace, delays, longest_gap, percentile

PACINGS = ("elastic", "greedy", "barrier")
MARK_LATE_S = 0.1  # The reader sees a round a little after the node that ran it.


@functools.cache
def drifting_chain(rate=10_000):
    """30 hops whose speeds differ by 2x, of which the slowest can do about `rate` here."""
    def chain(work):
        return Graph.generate(f"chain --work {round(work)}")

    with Cluster(3) as cluster:
        run = Observation(cluster, chain(1000), 10_000, "--pacing", "greedy")
        run.reader.wait_for(10_000)
    return chain(1000 * run.reader.rate() / rate)


def with_dawdler(graph, before, **params):
    """The same graph with one more node, which only delays. So the right bytes are those of a link twice as long."""
    link = f'to = "{before}"'
    text = graph.path.read_text()
    right = Graph(text.replace(link, f"{link}\ndelay = 64\nbound = 128"))
    settings = ", ".join(f"{name} = {value}" for name, value in params.items())
    graph = Graph('plugins = ["dawdle.so"]\n' + text.replace(link, f'to = "dawdler"\n\n[[link]]\nfrom = "dawdler"\n{link}')
                  + f'\n[[node]]\nname = "dawdler"\nstage = "dawdle"\nparams = {{ {settings} }}\n')
    subprocess.run(["c++", "-std=c++20", "-O2", "-shared", "-fPIC", f"-I{ROOT}/include", Path(__file__).with_name("dawdle_stage.cpp"),
                    "-o", graph.path.with_name("dawdle.so")], check=True)
    graph.right_digest = right.right_digest
    return graph


class Bench:
    def __init__(self, name, contender, traces, rate):
        self.contender, self.rate, self.trace_path = contender, rate, traces / f"{name}, {contender}.jsonl"

    @contextlib.contextmanager
    def observe(self, graph, machines, rounds, **options):
        with Cluster(machines) as self.cluster:
            self.run = Observation(self.cluster, graph, rounds, "--pacing", self.contender, **options)
            yield self.run.reader
            self.run.finish()

    def trace(self):
        return Trace(self.cluster, self.trace_path)

    def pids(self, *names):
        return [node["pid"] for node in self.cluster.status()["nodes"] if node["name"] in names]


def drift(bench):
    """30 hops, speeds 2x apart, the slowest good for 22,000 rounds/s or --rate | rounds/s | stalled | centred"""
    rate = bench.rate or 22_000
    with bench.observe(drifting_chain(rate), 3, 4 * rate) as reader:
        reader.wait_for(rate)
        with bench.trace() as trace:
            reader.wait_for(rate * 15 // 4)
    return f"{reader.rate():.0f}", trace.stalled(), trace.centred()


def step(bench):
    """a node goes from 50 to 100 us a round | rounds/s | together after | steady after | and back: rounds/s | together after | steady after"""
    turns, marks = (30_000, 55_000, 105_000), []
    graph = with_dawdler(drifting_chain(35_000), "hop7", us=50, slow_from=turns[0], slow_to=turns[1])
    with bench.observe(graph, 3, turns[2] + 2000) as reader:
        reader.wait_for(10_000)
        with bench.trace() as trace:
            for turn in turns:
                reader.wait_for(turn)
                marks.append(trace.now())
    return *trace.settling(marks[0], marks[1] - MARK_LATE_S), *trace.settling(*marks[1:])


def squeeze(bench):
    """a busy loop takes half of that node's core | rounds/s | together after | steady after | then freed: rounds/s | together after | steady after"""
    core = {max(os.sched_getaffinity(0))}
    with bench.observe(with_dawdler(drifting_chain(35_000), "hop7", us=50, slow_from=0, slow_to=0), 3, 120_000) as reader:
        reader.wait_for(10_000)
        [pid] = bench.pids("dawdler")
        os.sched_setaffinity(pid, core)
        with bench.trace() as trace:
            time.sleep(0.5)
            loop = subprocess.Popen(["sh", "-c", "while :; do :; done"])
            bench.cluster.children.append(loop)
            os.sched_setaffinity(loop.pid, core)
            marks = [trace.now()]
            time.sleep(2.5)
            loop.kill()
            marks.append(trace.now())
            time.sleep(2.5)
    return *trace.settling(*marks), *trace.settling(marks[1], trace.seconds)


def pause(bench):
    """3 s freeze at 20,000 rounds/s | on schedule after | longest gap in acknowledgements | cores used while frozen"""
    with bench.observe(Graph.generate("observatory --feeds 2 --live"), 4, 170_000, rate=20_000, antennas=True) as reader:
        reader.wait_for(10_000)
        [pid] = bench.pids("science15")
        with bench.trace():
            time.sleep(1)
            usual_lag = reader.arrivals[-1][0] - reader.seen() / 20_000
            os.kill(pid, signal.SIGSTOP)
            time.sleep(1)
            cpu_s = bench.cluster.cpu_seconds()
            time.sleep(2)
            os.kill(pid, signal.SIGCONT)
            woke, cpu_s = time.monotonic(), bench.cluster.cpu_seconds() - cpu_s
            reader.wait_for(168_000)
    last_late = max(at for at, seen in reader.arrivals if at - seen / 20_000 > usual_lag + 0.25)
    gap = max(longest_gap(antenna.acked) for antenna in bench.run.antennas)
    return f"{last_late - woke:.2f} s", f"{gap:.2f} s", f"{cpu_s / 2:.2f}"


def contention(bench):
    """half as many busy loops as cores, on and off every 0.4 s | rounds/s | stalled | centred"""
    with bench.observe(drifting_chain(), 3, 20_000) as reader:
        loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(len(os.sched_getaffinity(0)) // 2)]
        bench.cluster.children += loops
        with bench.trace() as trace:
            while reader.seen() < 20_000 and reader.is_alive():
                for loop in loops:
                    loop.send_signal(signal.SIGSTOP if trace.now() % 0.8 < 0.4 else signal.SIGCONT)
                time.sleep(0.02)
        for loop in loops:
            loop.kill()
    return f"{reader.rate():.0f}", trace.stalled(), trace.centred()


def least_delay(graph, output):
    """Round r of a feed first shows in this much later a round of the output, which is the one whose saving is timed."""
    delay = dict.fromkeys(graph.feeds, 0)
    for link in graph.links * len(graph.nodes):
        if link["from"] in delay:
            delay[link["to"]] = min(delay.get(link["to"], math.inf), delay[link["from"]] + link["delay"])
    return delay[graph.outputs[output]["from"]]


def costs(bench, graph, machines, rounds, **options):
    with bench.observe(graph, machines, rounds, **options) as reader:
        reader.wait_for(rounds // 5)
        with bench.trace() as trace:
            reader.wait_for(rounds * 9 // 10)
    cpu_us = trace.cpu_s / trace.seconds / reader.rate() / len(graph.nodes) * 1e6
    row = f"{reader.rate():.0f}", f"{cpu_us:.2f}", trace.stalled()
    if not bench.run.antennas:
        return row
    lead = least_delay(graph, reader.output)
    saved = [(at, seen - lead) for at, seen in reader.arrivals]
    latencies = [min(each) for each in zip(*(delays(antenna.acked, saved) for antenna in bench.run.antennas))]
    return *row, *(f"{1e3 * percentile(latencies, share):.1f} ms" for share in (0.5, 0.99))


CHAIN, OBSERVATORY = Graph.generate("chain"), Graph.generate("observatory")


def chain(bench):
    """chain, no schedule | rounds/s | CPU us a node and round | stalled"""
    return costs(bench, CHAIN, 3, 10_000 if bench.contender == "barrier" else 300_000)


def observatory(bench):
    """900 nodes, no schedule | rounds/s | CPU us a node and round | stalled"""
    return costs(bench, OBSERVATORY, 8, 1500 if bench.contender == "barrier" else 60_000)


def live_chain(bench):
    """chain, fed at 20,000 rounds/s or --rate | rounds/s | CPU us a node and round | stalled | acked to saved: median | p99"""
    rate = bench.rate or 20_000
    rounds = min(4 * rate, 10_000) if bench.contender == "barrier" else 4 * rate
    return costs(bench, Graph.generate("chain --live"), 3, rounds, rate=rate, antennas=True)


TWO_LIVE = Graph(re.sub(r'"noise"\nparams = .*', '"input"', OBSERVATORY.path.read_text(), count=2))


def live_observatory(bench):
    """900 nodes, 2 feeds logged at 10,000 rounds/s or --rate | rounds/s | CPU us a node and round | stalled | acked to saved: median | p99"""
    rate = bench.rate or 10_000
    return costs(bench, TWO_LIVE, 8, 1500 if bench.contender == "barrier" else 4 * rate, rate=rate, antennas=True)


def idle(bench):
    """900 nodes on 8 machines that wait for a feed | cores used by agents and nodes | ticks a second"""
    def used():
        return bench.cluster.cpu_seconds(), sum(node["ticks"] for node in bench.cluster.status()["nodes"])

    with Cluster(8) as bench.cluster:
        bench.cluster.call("submit", TWO_LIVE.path, "--machines", 8)
        time.sleep(2)
        before = used()
        time.sleep(3)
        after = used()
    return f"{(after[0] - before[0]) / 3:.2f}", f"{(after[1] - before[1]) / 3:.0f}"


# Each case gives a row of its table, whose heading is its docstring. These are the contenders, unless --with names others.
CASES = {case: ("greedy", "elastic") for case in (drift, step, squeeze, pause)} | {contention: ("greedy", "elastic") * 3}
CASES |= {case: PACINGS for case in (chain, observatory, live_chain, live_observatory)} | {idle: ("elastic",)}


def main():
    names = {case.__name__: case for case in CASES}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=names)
    parser.add_argument("--with", dest="contenders", action="append")
    parser.add_argument("--traces", type=Path, default=Path(SCRATCH.name))
    parser.add_argument("--rate", type=int, help="rounds/s of drift, and of the feeds in live_chain and live_observatory")
    options = parser.parse_args()
    for case in map(names.get, options.cases):
        print(f"\n| {case.__doc__} |\n" + "|---" * (case.__doc__.count("|") + 1) + "|")
        for contender in options.contenders or CASES[case]:
            print("|", " | ".join([contender, *case(Bench(case.__name__, contender, options.traces, options.rate))]), "|", flush=True)


if __name__ == "__main__":
    main()
