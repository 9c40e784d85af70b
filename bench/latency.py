#!/usr/bin/env python3
"""How long a frame takes from its antenna to its acknowledgement, and its round from there to the reading client.

    bench/latency.py                           4 logged feeds at 20,000 rounds/s
    bench/latency.py --feeds 8 --rate 10000
"""
import argparse

from harness import Cluster, Graph, Observation, delays, percentile


def acknowledged_by_all(antennas):
    """A timeline of the rounds that every feed has had acknowledged."""
    events = sorted((at, rounds, i) for i, antenna in enumerate(antennas) for at, rounds in antenna.acked)
    latest, timeline = [0] * len(antennas), []
    for at, rounds, i in events:
        latest[i] = rounds
        timeline.append((at, min(latest)))
    return timeline


def lateness(antenna):
    """An antenna that is held up sends late, which the other figures would hide."""
    behind = [at - rounds / antenna.rate for at, rounds in antenna.sent]
    return [seconds - min(behind[0], seconds) for seconds in behind[len(behind) // 10:]]


def describe(seconds):
    shares = (("median", 0.5), ("99%", 0.99), ("worst", 1))
    return ", ".join(f"{name} {percentile(seconds, share) * 1e3:.1f} ms" for name, share in shares)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--feeds", type=int, default=4)
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--retain", type=int, metavar="ROUNDS", help="trim the logs meanwhile")
    options = parser.parse_args()

    graph = Graph.generate(f"observatory --feeds {options.feeds} --live")
    retain = ("--retain", options.retain) if options.retain else ()
    with Cluster(options.machines) as cluster:
        run = Observation(cluster, graph, options.rate * options.seconds, *retain, rate=options.rate, antennas=True).finish()
    acknowledged = acknowledged_by_all(run.antennas)
    print(f"{options.feeds} feeds, {run.status['rewinds']} rewinds, all bytes right, {run.reader.rate():.0f} rounds/s")
    print("  antenna behind schedule:", describe([s for antenna in run.antennas for s in lateness(antenna)]))
    print("  sent to acknowledged:   ", describe([s for antenna in run.antennas for s in delays(antenna.sent, antenna.acked)]))
    print("  acknowledged to saved:  ", describe([s for reader in run.readers for s in delays(acknowledged, reader.arrivals)]))


if __name__ == "__main__":
    main()
