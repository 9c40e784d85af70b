#!/usr/bin/env python3
"""A digitiser's packets over loopback into a cluster of three machines. Each receiver is confined to one core."""
import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))
from support.program import PROGRAM, Run, named  # noqa: E402

FRAME = 8192
GROUP = f"239.77.0.1:{20000 + os.getpid() % 10000}"
GRAPH = f"""
name = "dish"
rate = 100000
node = [{{ name = "dish", stage = "input" }}, {{ name = "sum", stage = "mix", params = {{ seed = 1 }} }}]
link = [{{ from = "dish", to = "sum", frame = {FRAME}, delay = 512, bound = 1024 }}]
output = [{{ name = "out", from = "sum", frame = 4 }}]
"""
# Writes the same samples again and again. None is large enough to saturate.
SAMPLES = "import os, sys; b = bytes(x % 100 for x in os.urandom(8192 * 128))\nfor _ in range(int(sys.argv[1])): sys.stdout.buffer.write(b)"


def start_receiver(run, core, stream, rounds):
    command = ["taskset", "-c", core, PROGRAM, "receive", "--dir", run.dir, "dish", "--station", "0", "--listen", GROUP, "--json",
               "--sender", "0.0.0.0",
               "--first-sample", 0, "--until", rounds, *stream]
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


@contextlib.contextmanager
def paused(pids, kill):
    for pid in pids:
        kill(pid, signal.SIGSTOP)
    yield
    for pid in pids:
        kill(pid, signal.SIGCONT)


def inject(fault, run, receivers):
    status = run.status()
    if fault == "receiver":
        receivers.pop(0).kill()
    elif fault == "head":
        os.killpg(named(status["machines"], status["inputs"][0]["machines"][0])["pid"], signal.SIGKILL)
    elif fault != "none":
        with paused([machine["pid"] for machine in status["machines"]], os.killpg):
            for receiver in receivers:
                time.sleep(8 / len(receivers) - 2)
                with paused([receiver.pid] * (fault == "gaps"), os.kill):
                    time.sleep(2)


def flagged_rounds(run, rounds):
    reader = subprocess.Popen([PROGRAM, "read", "--dir", run.dir, "--feed", "dish", "--to", str(rounds)], stdout=subprocess.PIPE)
    frames = (reader.stdout.read(FRAME) for _ in range(rounds))
    return sum(len(frame) < FRAME or 0x80 in frame for frame in frames)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--format", choices=("vdif", "spead"), default="vdif")
    parser.add_argument("--gbit", type=float, default=2, help="of samples on the wire")
    parser.add_argument("--packet", type=int, choices=(1024, 2048, 4096, 8192), default=FRAME, help="bytes of samples, for VDIF")
    parser.add_argument("--evenly", action="store_true", help="space the packets as a digitiser does, and not in bursts")
    parser.add_argument("--seconds", type=int, default=12)
    parser.add_argument("--receivers", type=int, default=1)
    parser.add_argument("--fault", choices=("none", "head", "pause", "gaps", "receiver"), default="none",
                        help="after 2 s: kill the log's head, pause every machine for 8 s, do that and meanwhile "
                             "each receiver for 2 s in turn, or kill the first receiver")
    options = parser.parse_args()
    vdif = options.format == "vdif"
    rate = round(options.gbit * 1e9 / (8 if vdif else 10) / FRAME / 128 + 0.5) * 128
    odd = options.packet % FRAME * vdif  # `digitise` sends the largest packets that divide a second.
    stream = ["--format", options.format, "--interface", "lo", "--start", "2027-01-01T00:00:00",
              "--sample-rate", (rate * FRAME + odd) // (2 if vdif else 1)]
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "graph.toml").write_text(GRAPH)
        run = Run(Path(folder, "graph.toml"), Path(folder, "cluster"))
        run.wait_until(lambda status: True)
        cores = sorted(os.sched_getaffinity(0))
        receivers = [start_receiver(run, cores[-1 - i], stream, rate * options.seconds) for i in range(options.receivers)]
        for receiver in receivers:
            receiver.stderr.readline()
        samples = subprocess.Popen([sys.executable, "-c", SAMPLES, str(rate * options.seconds // 128)], stdout=subprocess.PIPE)
        began = time.monotonic()
        sender = subprocess.Popen([PROGRAM, "digitise", "--frame", str(FRAME), *map(str, stream),
                                   "--to", GROUP, *["--evenly"] * options.evenly], stdin=samples.stdout)
        time.sleep(2)
        inject(options.fault, run, receivers)
        sender.wait()
        took = time.monotonic() - began
        print(f"sent {rate * options.seconds * FRAME * (8 if vdif else 10) / took / 1e9:.2f} Gbit/s for {took:.1f} s")
        for receiver in receivers:
            lines = []
            for line in receiver.stdout:
                lines.append(json.loads(line))
                if len(lines) == options.seconds + 30:  # Its last packets were lost, so it would wait for ever.
                    receiver.terminate()
            usage = os.wait4(receiver.pid, 0)[2]
            print(f"{(usage.ru_utime + usage.ru_stime) / took:.0%} of a core; held at most "
                  f"{max(line['held_bytes'] for line in lines) / 1e6:.0f} MB, in {usage.ru_maxrss / 1e3:.0f} MB; done "
                  f"{time.monotonic() - began - took:.1f} s later; {receiver.stderr.readlines()[-1]}", end="")
        print(f"{flagged_rounds(run, rate * options.seconds)} rounds in the log are flagged")
        run.close()


if __name__ == "__main__":
    main()
