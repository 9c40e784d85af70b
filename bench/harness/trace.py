"""What `tidelock trace` sees of the clocks, as cells for a table."""
import json
import statistics
import time


def any_astray(rates, aim):
    return any(abs(rate - aim) > 0.05 * aim for rate in rates)


class Trace:
    """Records while it is entered."""

    def __init__(self, cluster, path):
        self.cluster, self.path = cluster, path

    def __enter__(self):
        with open(self.path, "w") as file:
            self.process = self.cluster.spawn("trace", "--seconds", 600, stdout=file)
        while not self.path.stat().st_size:
            time.sleep(0.005)
        self.began, self.cpu_s = time.monotonic(), self.cluster.cpu_seconds()
        return self

    def __exit__(self, *_):
        self.cpu_s, self.seconds = self.cluster.cpu_seconds() - self.cpu_s, self.now()
        self.process.kill()
        self.process.wait()
        self.heading, *self.samples = map(json.loads, self.path.read_text().split("\n")[:-1])

    def now(self):
        return time.monotonic() - self.began

    def stalled(self):
        ticks, stalled = (self.samples[-1][key] - self.samples[0][key] for key in ("ticks", "stalled_ticks"))
        return f"{stalled / max(1, ticks):.1%}"

    def centred(self):
        return f"{statistics.mean(16 <= frames <= 48 for sample in self.samples for frames in sample['occupancies']):.0%}"

    def settling(self, start, end):
        """How long after `start` some node's rate, over 200 ms, was last 5% off the median node's, and off the final rate."""
        samples = [sample for sample in self.samples if start <= sample["time_s"] < end]
        final = statistics.mean(rate for sample in samples[len(samples) // 2:] for rate in sample["rates"])
        apart = unsettled = start
        for i in range(4, len(samples) + 1):
            rates = [statistics.mean(node) for node in zip(*(sample["rates"] for sample in samples[i - 4:i]))]
            apart = samples[i - 1]["time_s"] if any_astray(rates, statistics.median(rates)) else apart
            unsettled = samples[i - 1]["time_s"] if any_astray(rates, final) else unsettled
        return f"{final:.0f}", f"{apart - start:.2f} s", f"{unsettled - start:.2f} s"
