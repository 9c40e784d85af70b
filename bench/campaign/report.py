"""A trial's figures, in a few lines."""
import collections
import statistics


def describe(result):
    return "\n".join(line for part in (rate, acknowledgements, clocks, spending, troubles) for line in part(result))


def rate(result):
    timeline = result["timeline"]
    rates = [(last - first) / (end - start) for (start, first), (end, last) in zip(timeline, timeline[1:])]
    (start, first), (end, last) = timeline[0], timeline[-1]
    yield (f"{result['name']}: {len(result['status']['inputs'])} feeds on {len(result['machines'])} machines for {end - start:.0f} s: "
           f"{(last - first) / (end - start):.0f} rounds/s (by the second {spread(rates, '.0f')}), "
           f"slowest node {result['slowest_node_rate']:.0f}, longest gap {result['longest_gap_s']:.2f} s, {result['status']['rewinds']} rewinds")
    if result["rate"]:
        behind = [at - rounds / result["rate"] for at, rounds in timeline]
        yield f"  behind the antennas, s: {spread(behind, '.2f')}, and {behind[-1]:.2f} at the end"


def acknowledgements(result):
    waits = sorted(wait for machine in result["machines"] for wait in machine["waits_ms"])
    if waits:
        yield f"  acknowledged in ms: median {percentile(waits, 0.5)}, 99% {percentile(waits, 0.99)}, worst {waits[-1][0]}"


def clocks(result):
    seen, status = result["clocks"], result["status"]
    yield "  clocks: not traced" if not seen else (
           f"  clocks: {seen['stalled']:.1%} of {seen['ticks_a_second']:.0f} ticks/s stalled, {seen['centred']:.0%} centred, "
           f"{max(link['peak'] / link['bound'] for link in status['links']):.0%} of a bound at the peak; at the end, "
           + "; ".join(f"{count}: {state}" for state, count in seen["states"].items()))
    if waits := result.get("latencies_ms"):
        yield f"  from antenna to reader in ms: median {percentile(waits, 0.5)}, 99% {percentile(waits, 0.99)}"
    for freeze in result.get("freezes", []):
        after = freeze["on_schedule_after_s"]
        yield (f"  frozen for {freeze['seconds']} s: longest gap {freeze['longest_gap_s']:.3f} s, "
               + ("not back on schedule" if after is None else f"on schedule {after:.2f} s after waking"))


def spending(result):
    machines = result["machines"]
    yield (f"  cores busy: {spread([machine['cpu']['busy'] for machine in machines], '.2f')}, "
           f"stolen {spread([machine['cpu'].get('stolen', 0) for machine in machines], '.2f')}")
    threads = collections.defaultdict(list)
    for machine in machines:
        for name, cores in machine["threads"].items():
            threads[name].append(cores)
    costliest = sorted(threads.items(), key=lambda item: -max(item[1]))[:10]
    yield "  by thread, mean/most: " + ", ".join(f"{name} {sum(cores) / len(machines):.2f}/{max(cores):.2f}" for name, cores in costliest)
    gbit_in, gbit_out, packets = ([max(machine.get(what, {}).values(), default=0) for machine in machines] for what in ("gbit_in", "gbit_out", "packets_out"))
    yield f"  Gbit/s in {spread(gbit_in, '.1f')}, out {spread(gbit_out, '.1f')}, as {spread(packets, '.0f')} packets/s"
    yield f"  in 1 of 100 spans of 5 ms, a machine sends this many times its mean: {spread([m['burstiness'] for m in machines], '.1f')}"
    yield "  MB on the fullest machine, over time: " + " ".join(str(max(at)) for at in zip(*(m["memory_mb"] for m in machines)))


def troubles(result):
    at_home = [feed["name"] for feed in result["status"]["inputs"] if feed["machines"][:1] == [f"m{result['senders'].get(feed['name'])}"]]
    if at_home and result["remote"]:
        yield f"  FLATTERED: by the end, {len(at_home)} feeds were sent from the machine that took them in"
    yield from (f"  problem: {problem}" for problem in result["status"]["problems"][:3])


def spread(values, style):
    """The least, the median and the most."""
    return "/".join(format(pick(values), style) for pick in (min, statistics.median, max))


def percentile(weighted, share):
    left = share * sum(weight for _, weight in weighted)
    for value, weight in weighted:
        if (left := left - weight) <= 0:
            return value
