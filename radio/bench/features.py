#!/usr/bin/python3
"""Times bands, boards, orders, triggers and plugins, through the command line and from Python, small and large.

Each cell has the seconds that passed, and the CPU seconds of this process and all below it, the cluster included.
"""
import argparse
import contextlib
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable, Iterator, NamedTuple

import numpy as np

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TIDELOCK_BUILD", ROOT / "build"))
sys.path[:0] = [str(BUILD / "python"), str(ROOT / "radio/tests")]
import tidelock  # noqa: E402
from radio_support.packets import START, pcap  # noqa: E402
from tidelock import radio  # noqa: E402

ALARM = """
import numpy as np
import tidelock

@tidelock.stage("alarm", inputs=np.int8, ports=np.float32)
class Alarm:
    def step(self, round, inputs, ports):
        ports[0][0] = 0.05 if round % 100 == 99 and inputs[0].any() else 0
"""
START_S, ROUNDS, ROUND_SAMPLES, PACKET_SAMPLES = 1577836800, 500, 2048, 256


class Size(NamedTuple):
    inputs: int
    bands: int

    def array(self) -> dict[str, Any]:
        return dict(inputs=self.inputs, radius=1, bands=self.bands, bandwidth=2.048e6, integration=104, start=START,
                    board_inputs=self.inputs // 2, packet_samples=PACKET_SAMPLES)


SIZES = {"small": Size(4, 2), "large": Size(32, 4)}


def cpu_seconds(pid: object = "self") -> float:
    """A process that has ended counts for its parent."""
    with contextlib.suppress(OSError):
        own = sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]))
        children = " ".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children"))
        return own / os.sysconf("SC_CLK_TCK") + sum(map(cpu_seconds, children.split()))
    return 0


def packets(size: Size, board: int, noise: memoryview) -> Iterator[tuple[int, bytes]]:
    """As radio/examples/packets reads them."""
    inputs = size.inputs // 2
    for first in range(0, ROUNDS * ROUND_SAMPLES, PACKET_SAMPLES):
        for band in range(size.bands):
            header = struct.pack("<4HqQ", 0xB0A2, band, board * inputs, inputs, START_S, first)
            yield 7148, header + noise[first + band * 2:][:2 * inputs * PACKET_SAMPLES]


def measure(folder: Path, size: Size, in_python: bool) -> Iterator[tuple[str, str]]:
    def command(*words: Any, **options: Any) -> bytes:
        done = subprocess.run([BUILD / "tidelock", *map(str, words)], capture_output=True, **options)
        assert done.returncode == 0, done.stderr.decode()
        return done.stdout

    def timed(by_command: Callable[[], Any], by_python: Callable[[], Any], until: Callable[[], Any] = bool) -> str:
        cpu, began = cpu_seconds(), time.monotonic()
        (by_python if in_python else by_command)()
        until()
        return f"{time.monotonic() - began:.2f} / {cpu_seconds() - cpu:.2f}"

    def design(more: list[Any], **options: Any) -> str:
        words = [f"--{name.replace('_', '-')}={value}" for name, value in size.array().items()]
        return timed(lambda: graph.write_bytes(command("correlator", *words, *more)),
                     lambda: radio.correlator(**size.array(), **options).save(graph))

    def build(source: Path) -> str:
        return timed(lambda: subprocess.check_output([sys.executable, "-m", "tidelock", source], cwd=BUILD / "python"),
                     lambda: tidelock.build_plugin(source))

    def await_output() -> None:
        cluster.read("visibilities", ROUNDS - 1, ROUNDS)

    def await_dumps() -> None:
        while len(list(folder.glob("bursts/*/alarm-*"))) < 4:
            time.sleep(0.02)

    graph, orders, alarm, boards = folder / "graph.toml", folder / "orders", folder / "alarm.py", ("board0", "board1")
    plugin, where = folder / "packets.so", ("--dir", folder / "cluster")
    alarm.write_text(ALARM)
    orders.write_text("".join(f"correct ant{i} gain=0.9 phase={i}\n" for i in range(size.inputs)))
    frames = np.resize(np.random.default_rng(1).normal(0, 16, 1_234_567).astype(np.int8),
                       (ROUNDS, size.inputs * size.bands * ROUND_SAMPLES))
    for number, board in enumerate(boards):
        (folder / board).write_bytes(pcap(packets(size, number, frames.data.cast("B"))))

    yield "build a packet format", build(Path(shutil.copy(ROOT / "radio/examples/packets/packets.cpp", folder)))
    yield "build a stage in Python", build(alarm)
    yield "`correlator --bands --trigger`", design(["--plugin", folder / "alarm.so", "--trigger", "alarm"],
                                                   plugins=[folder / "alarm.so"], triggers=["alarm"])
    with tidelock.LocalCluster(folder / "cluster") as cluster:
        yield "`submit --orders`", timed(
            lambda: command("submit", graph, *where, "--orders", orders, "--rate", "max", "--name", "night"),
            lambda: cluster.submit(graph, orders=orders, rate="max", name="night"))
        yield "receive both captures, correlate, and run that stage", timed(
            lambda: [command("receive", *where, feed, "--pcap", folder / feed, "--format", plugin) for feed in boards],
            lambda: [radio.receive(cluster, board, folder / board, format=plugin) for board in boards], await_output)
        yield "`ms`; `radio.read`", timed(lambda: command("ms", *where, "--to", folder / "night.ms"),
                                          lambda: radio.read(cluster))
        yield "`orders`", timed(lambda: command("orders", *where), lambda: radio.orders(cluster))
        yield "`dump` of it all", timed(lambda: command("dump", folder / "all", *where, "--from", 0, "--to", ROUNDS),
                                        lambda: radio.dump(cluster, folder / "all", 0, ROUNDS))
        yield "`trigger`, and four dumps of 50 rounds", timed(
            lambda: command("trigger", "alarm", *where, "--to", folder / "bursts"),
            lambda: radio.trigger(cluster, "alarm", folder / "bursts"), await_dumps)
        yield "`replay --orders`", timed(
            lambda: command("replay", *where, "--run", "night", "--name", "again", "--orders", orders,
                            "--graph", graph),
            lambda: cluster.replay("again", orders=orders, graph=graph, run="night"))
        cluster.stop(run="night")
        design(["--channelised"], channelised=True)
        cluster.submit(graph, rate="max", name="spectra")
        data = frames.tobytes()
        yield "feed `--channelised` spectra, and correlate", timed(
            lambda: [command("feed", *where, board, input=data) for board in boards],
            lambda: [cluster.feed(board, frames) for board in boards], await_output)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, action="append", help="by default, both")
    table: dict[str, list[str]] = {"": [], "---": []}
    for name in parser.parse_args().size or SIZES:
        for way in "command", "Python":
            table[""].append(f"{name}, {way}")
            table["---"].append("---")
            with tempfile.TemporaryDirectory() as folder:
                for row, cell in measure(Path(folder), SIZES[name], way == "Python"):
                    table.setdefault(row, []).append(cell)
    for row, cells in table.items():
        print("|", " | ".join([row, *cells]), "|")


if __name__ == "__main__":
    main()
