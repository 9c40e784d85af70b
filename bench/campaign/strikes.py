"""What each fault cost a trial. The launcher inflicts them, and notes when."""
import bisect
import json
import math
import statistics

WINDOW_S = 0.5
LATE_S = 0.25
AFTERMATH_S = 2


def run(options):
    result = json.loads(options.result.read_text())
    times, rounds = zip(*result["arrivals"])
    rate, start = result["rate"], result["start"]

    def rounds_at(when):
        return rounds[max(0, bisect.bisect(times, when) - 1)]

    def lag(when):
        return when - start - rounds_at(when) / rate

    usual = statistics.median(lag(when) for when in steps(times[0] + 4, times[-1]))
    print("fault                        gap  full rate  on schedule  ack gap  ack wait  what was done")
    for strike in options.strikes:
        name, began = strike.rsplit("@", 1)
        began, ended = float(began), float(began) + options.seconds
        arrivals = [began, *(at for at in times if began < at < ended + AFTERMATH_S), ended + AFTERMATH_S]
        gap = max(after - before for before, after in zip(arrivals, arrivals[1:]))
        behind = [when for when in steps(began, ended) if lag(when) > usual + LATE_S]
        slow = [when for when in behind if rounds_at(when + WINDOW_S) - rounds_at(when) < 0.9 * rate * WINDOW_S]
        acks = [(gap_s, wait_s) for machine in result["machines"] for second, gap_s, wait_s in machine["acks"]
                if began - 1 < second < ended + AFTERMATH_S - 1]
        done = [f"{event['unix_ms'] / 1000 - began:.2f} {event['text']}" for event in result["events"]
                if began - 1 < event["unix_ms"] / 1000 < ended and event["kind"] in ("failure", "recovery")]
        print(f"{name:26} {gap:5.2f} {max(slow, default=began) - began:10.1f} {max(behind, default=began) - began:12.1f} "
              f"{max((gap for gap, _ in acks), default=math.nan):8.2f} {max((wait for _, wait in acks), default=math.nan):9.2f}  {'; '.join(done)}")


def steps(first, end, step=0.02):
    return (first + step * i for i in range(int((end - first) / step)))
