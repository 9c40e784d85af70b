"""A short night of given voltages, on a cluster in a folder. A round lasts 1 ms, and has 2,048 samples."""
import struct
import sys
from typing import Any

import numpy as np

from radio_support.scratch import BUILD, Scratch, frames_of, tidelock

sys.path.insert(0, str(BUILD / "python"))
from tidelock import connect, radio  # noqa: E402

BAND = "--bandwidth", "2.048e6", "--frame", 4096
SAMPLES = 2048


def tone(channel: float, channels: int, rounds: int) -> Any:
    return np.exp(2j * np.pi * (channel / channels - 0.5) * np.arange(rounds * SAMPLES))


def filterbank(file: bytes) -> tuple[float, Any]:
    """The second at which it begins, and its powers by time and rising channel."""
    seconds = (struct.unpack_from("d", file, file.index(b"tstart") + 6)[0] - 61406) * 86400
    return seconds, np.frombuffer(file[file.index(b"HEADER_END") + 10:], np.float32).reshape(-1, 128)[:, ::-1]


class Night(Scratch):
    def write(self, name: str, text: str) -> Any:
        (self.folder / name).write_text(text)
        return self.folder / name

    def begin(self, *options: Any, orders: str = "") -> None:
        self.design(*BAND, *options)
        self.night = self.start("--name", "dusk", "--rate", "max")
        self.where = "--dir", self.night.dir
        self.dusk = *self.where, "--run", "dusk"
        if orders:
            tidelock("operate", *self.dusk, input=orders.encode())

    def observe(self, rounds: int, signal: Any = 0, first: int = 0, antennas: int = 2) -> None:
        for antenna in range(antennas):
            frames = frames_of(self.noise(rounds * SAMPLES) + signal)
            tidelock("feed", *self.dusk, f"ant{antenna}", "--from", first, input=frames)
        self.night.wait_for_round(first + rounds)

    def read(self, run: str) -> Any:
        return radio.read(connect(self.night.dir), run=run)

    def again(self, *options: Any) -> Any:
        return self.read(tidelock("recorrelate", *self.dusk, *options).decode().strip())
