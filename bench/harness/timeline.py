"""Figures from timelines. A timeline is a list of (time, rounds so far), as one client saw them."""
import itertools
import math


def longest_gap(timeline, start=0, end=math.inf):
    """In seconds, among the gaps that overlap the time from `start` to `end`."""
    return max(b - a for (a, _), (b, _) in itertools.pairwise(timeline) if b >= start and a <= end)


def delays(before, after, step=20):
    """For every `step`th round past the first tenth, how long after one timeline the other had it."""
    result, i, j = [], 0, 0
    end = min(before[-1][1], after[-1][1])
    for round_ in range(end // 10, end, step):
        while before[i][1] <= round_:
            i += 1
        while after[j][1] <= round_:
            j += 1
        result.append(after[j][0] - before[i][0])
    return result


def percentile(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]
