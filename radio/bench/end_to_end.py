#!/usr/bin/python3
"""The correlator on a cluster on this host.

    end_to_end.py live     8 logged feeds, paced as antennas are: does the saved output keep up? It writes 13 GB.
    end_to_end.py large    512 simulated inputs at any rate, then again while machines are killed: the same bytes?
"""
import argparse
import hashlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

PROGRAM = Path(os.environ.get("TIDELOCK_BUILD", Path(__file__).resolve().parents[2] / "build")) / "tidelock"
RATE = 20000


def command(*words):
    return [PROGRAM, *map(str, words)]


def digest(*words):
    return hashlib.sha256(subprocess.check_output(command(*words))).hexdigest()


class Cluster(ExitStack):
    def __init__(self, graph, rounds, *options):
        super().__init__()
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(dir=graph.parent)))
        self.run = self.start("run", graph, "--dir", self.dir, "--rounds", rounds, *options, stderr=subprocess.DEVNULL)

    def start(self, *words, **options):
        process = self.enter_context(subprocess.Popen(command(*words), **options))
        self.callback(process.terminate)
        return process

    def statuses(self):
        """While it runs: the time, the rounds saved, and the status."""
        while self.run.poll() is None:
            done = subprocess.run(command("status", "--dir", self.dir, "--json"), capture_output=True)
            if done.returncode == 0 and (status := json.loads(done.stdout))["state"] == "running":
                yield time.monotonic(), status["outputs"][0]["saved"], status
            time.sleep(0.2)
        assert self.run.returncode == 0, "the run failed"

    def digest(self):
        return digest("read", "--dir", self.dir, "visibilities")


def write_graph(path, *options):
    path.write_bytes(subprocess.check_output(command("correlator", *options)))
    return path


def rate_of(samples):
    """Leaves out the first fifth, while the graph fills."""
    (start, first), (end, last) = samples[len(samples) // 5], samples[-1]
    return (last - first) / (end - start)


def live(folder, args):
    inputs, rounds = args.inputs or 8, args.rounds or 10 * RATE
    graph = write_graph(folder / "live.toml", "--inputs", inputs)
    with Cluster(graph, rounds, "--machines", args.machines or 3) as cluster:
        statuses = cluster.statuses()
        next(statuses)
        began = time.monotonic()
        for index in range(inputs):
            sky = cluster.start("sky", graph, f"ant{index}", "--until", rounds, "--rate", RATE, stdout=subprocess.PIPE)
            cluster.start("feed", "--dir", cluster.dir, f"ant{index}", stdin=sky.stdout, stdout=subprocess.DEVNULL)
        seen = [(now, saved, min(feed["acked"] for feed in status["inputs"])) for now, saved, status in statuses]
        for what, column in (("logged", 2), ("saved", 1)):
            samples = [(row[0], row[column]) for row in seen if row[column] < rounds]
            behind = sorted(now - began - done / RATE for now, done in samples)
            print(f"{inputs} feeds, {what}: {rate_of(samples):.0f} rounds/s, behind the antennas by "
                  f"{behind[len(behind) // 2]:.3f} s (median), {behind[-1]:.3f} s at worst")
        got = cluster.digest()
    simulated = write_graph(folder / "simulated.toml", "--inputs", inputs, "--simulate")
    assert got == digest("reference", simulated, "--rounds", rounds, "--output", "visibilities"), "other bytes"
    print("the same bytes as the reference run")


def cpu_seconds(status):
    """By kind of process."""
    used = Counter()
    for process in status["nodes"] + status["machines"]:
        fields = Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
        used[process["name"].split("_")[0].rstrip("0123456789")] += int(fields[11]) + int(fields[12])
    return {kind: ticks / os.sysconf("SC_CLK_TCK") for kind, ticks in used.items()}


def report_cores(samples):
    (_, first, before), (_, last, after) = samples[len(samples) // 5], samples[-1]
    cores = {"agents" if kind == "m" else kind: (after[kind] - before[kind]) / (last - first) * RATE for kind in after}
    print(f"real time would take {sum(cores.values()):.0f} cores:", ", ".join(f"{k} {n:.0f}" for k, n in cores.items()))


def large(folder, args):
    inputs, rounds, machines = args.inputs or 512, args.rounds or 12160, args.machines or 3
    graph = write_graph(folder / "large.toml", "--inputs", inputs, "--simulate", "--integration", 4000)
    options = ("--rate", "max", "--machines", machines)
    with Cluster(graph, rounds, *options) as cluster:
        samples = [(now, saved, cpu_seconds(status)) for now, saved, status in cluster.statuses()
                   if 0 < saved < 0.9 * rounds]
        print(f"{inputs} inputs on {machines} machines: {rate_of([sample[:2] for sample in samples]):.0f} rounds/s")
        report_cores(samples)
        calm = cluster.digest()

    kills = [rounds * 0.3, rounds * 0.7]
    with Cluster(graph, rounds, *options) as cluster:
        for _, saved, status in cluster.statuses():
            if kills and saved >= kills[0]:
                machine = status["machines"][len(kills) % machines]
                os.killpg(machine["pid"], signal.SIGKILL)
                print(f"killed {machine['name']} at round {saved}")
                kills.pop(0)
        assert not kills, "the run ended before the faults"
        assert cluster.digest() == calm, "other bytes"
    print(f"the same bytes with and without faults: {calm}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("benchmark", choices=["live", "large"])
    for option in ("--inputs", "--rounds", "--machines"):
        parser.add_argument(option, type=int)
    args = parser.parse_args()
    print(f"{os.cpu_count()} cores, with a load of {os.getloadavg()[0]:.1f} beforehand")
    with tempfile.TemporaryDirectory() as folder:
        {"live": live, "large": large}[args.benchmark](Path(folder), args)


if __name__ == "__main__":
    main()
