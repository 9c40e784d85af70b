"""The rate and the gaps in a record, as the clients saw them. These are reported, and never judged."""
import itertools
from collections import Counter


def silences(clients):
    """(from, to) between one piece of news and the next, on each feed or output that these clients serve."""
    for log in {client.log for client in clients}:
        times = (step.t for client in clients if client.log == log for step in client.steps)
        yield from itertools.pairwise(sorted(times))


def longest(gaps, start, end):
    return max((to - since for since, to in gaps if to > start and since < end), default=0)


def quiet_part(gaps, start, end):
    """The most of a gap that lies between two faults. A gap that spans many says nothing of any one recovery."""
    return max((min(to, end) - max(since, start) for since, to in gaps if to > start and since < end), default=0)


def most_load(h):
    return max((getattr(event, "load", 0) for event in h.events["status"]), default=0)


def report(h):
    followers = [reader for reader in h.readers if reader.role == "follower" and reader.steps]
    if not followers:
        return
    start, end = followers[0].t, max(follower.steps[-1].t for follower in followers)
    rounds = min(max(each.end for each in followers if each.log == log) for log in {each.log for each in followers})
    rivals = Counter(feeder.end > feeder.first for feeder in h.feeders if feeder.role == "rival")
    yield (f"{rounds} rounds in {end - start:.1f} s: {rounds / (end - start):.0f} rounds/s of {h.graph.rate}; "
           f"{len(h.graph.nodes)} nodes, {len(h.feeders)} feeders "
           f"({rivals[True]} of {rivals.total()} rivals won rounds), {len(h.readers)} readers, "
           f"{len(h.events['status'])} statuses, {len(h.searches())} searches of the disks; "
           f"the clients' host had a load of up to {most_load(h):.0f}")

    outputs = list(silences(followers))
    acks = list(silences([feeder for feeder in h.feeders if feeder.role == "antenna"]))
    faults = h.events["fault"]
    for fault, until in zip(faults, [fault.t for fault in faults[1:]] + [end]):
        yield (f"  {fault.t - start:6.1f} s  output gap {longest(outputs, fault.t, until):6.3f} s  "
               f"of it here {quiet_part(outputs, fault.t, until):6.3f} s  "
               f"ack gap {longest(acks, fault.t, until):6.3f} s  {fault.what}")
    if not faults:
        yield from unexplained(h, outputs, acks, start)


def unexplained(h, outputs, acks, start):
    """The longest gaps, for faults that were inflicted from elsewhere."""
    shown = []
    for since, to in sorted(outputs, key=lambda gap: gap[0] - gap[1])[:200]:
        if len(shown) < 12 and (to - since > 0.1 or not shown) and not longest(shown, since, to):
            shown.append((since, to))
    for since, to in sorted(shown):
        down = {machine["name"] for event in h.events["status"] if since < event.t < to + 0.3
                for machine in event.status["machines"] if not machine["up"]}
        yield (f"  {since - start:6.1f} s ({since:.1f})  output gap {to - since:6.3f} s  "
               f"ack gap {longest(acks, since, to):6.3f} s  down: {' '.join(sorted(down)) or 'none'}")
