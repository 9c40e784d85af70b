"""A correlator's output as labelled numpy arrays. See docs/python.md."""
from __future__ import annotations

import dataclasses
from typing import Any, Iterator

import numpy as np

from tidelock import _native
from tidelock.graph import graph_file


@dataclasses.dataclass(frozen=True, eq=False)
class Visibilities:
    """The values, weights and signs are those of a Measurement Set. Idle integrations are left out."""

    data: np.ndarray         # complex64 [time, baseline, channel, product]
    weights: np.ndarray      # Likewise: 1 / the variance of each part of a value, or 0 where it is flagged.
    uvw: np.ndarray          # [time, baseline, 3]: J2000, in metres.
    times: np.ndarray        # datetime64 [time]: the middle of each integration, in UTC.
    interval: float          # Of each, in seconds.
    scans: np.ndarray        # [time]
    fields: np.ndarray       # [time]: their names.
    centres: np.ndarray      # [time, 2]: right ascension and declination, in degrees.
    antennas: list[str]
    baselines: np.ndarray    # [baseline, 2]: positions in `antennas`.
    frequencies: np.ndarray  # [channel], in Hz, through all the bands.
    products: list[str]      # I, or XX, XY, YX and YY.

    @property
    def flags(self) -> np.ndarray:
        return self.weights == 0

    def between(self, first: str, second: str) -> np.ndarray:
        """[time, channel, product]: the first antenna times the conjugate of the second."""
        for name in (first, second):
            if name not in self.antennas:
                raise _native.BadInput(f"there is no antenna '{name}'")
        one, other = self.antennas.index(first), self.antennas.index(second)
        data = self.data[:, (self.baselines == sorted((one, other))).all(axis=1).argmax()]
        if one <= other:
            return data
        return data[..., [self.products.index(product[::-1]) for product in self.products]].conj()


def decode(graph: Any, frames: np.ndarray | bytes, *, plain_weights: bool = False) -> Visibilities:
    """The whole integrations in frames of one of a graph's outputs, which may begin with any round."""
    raw = np.frombuffer(np.ascontiguousarray(frames) if isinstance(frames, np.ndarray) else frames, np.uint8)
    with graph_file(graph) as path:
        decoder = _native.Decoder.of_graph(path, raw[:128].tobytes(), plain_weights)
    return _label(decoder, decoder.add(raw))


def read(cluster: Any, output: str = "visibilities", start: int | None = None, stop: int | None = None, *,
         run: str | None = None, plain_weights: bool = False) -> Visibilities:
    """Those in the output's rounds from `start` up to `stop`: by default, in all that is saved now."""
    decoder, moments = _open(cluster, output, start, stop, run, plain_weights, wait=stop is not None)
    return _label(decoder, list(moments))


def follow(cluster: Any, output: str = "visibilities", start: int | None = None, stop: int | None = None, *,
           run: str | None = None, plain_weights: bool = False) -> Iterator[Visibilities]:
    """Yields each integration as it is saved, through any failure, until `stop` or the run's end."""
    decoder, moments = _open(cluster, output, start, stop, run, plain_weights, wait=True)
    return (_label(decoder, [moment]) for moment in moments)


def utc(source: Any, log: str, rounds: Any, *, run: str | None = None) -> np.ndarray:
    """When the first voltage in each of those rounds of an output or a feed was sampled, as datetime64.

    `source` is a cluster or a graph. A round of visibilities has the start of its integration.
    """
    wanted = np.asarray(rounds)
    if wanted.size and (wanted.dtype.kind not in "iu" or wanted.min() < 0 or wanted.max() >= 2 ** 48):
        raise _native.BadInput("give rounds as whole numbers, from 0 on")
    if hasattr(source, "_of"):
        times = _native.SampleTimes.of_run(source._of(run), log)
    else:
        with graph_file(source) as path:
            times = _native.SampleTimes.of_graph(path, log)
    return np.asarray(times.unix_ns(wanted), "datetime64[ns]")[()]


def _open(cluster: Any, output: str, start: int | None, stop: int | None, run: str | None, plain_weights: bool,
          wait: bool) -> tuple[Any, Iterator[dict]]:
    def moments() -> Iterator[dict]:
        while (rows := reader.next()) is not None:
            yield from decoder.add(rows)
    location = cluster._of(run)
    decoder = _native.Decoder.of_run(location, output, plain_weights)
    reader = location.reader(output, False, decoder.first_kept if start is None else start, stop, wait)
    if start is None:
        reader.begin_with_what_is_kept()
    return decoder, moments()


def _label(decoder: Any, moments: list[dict]) -> Visibilities:
    def by_time(key: str, dtype: Any, *shape: int) -> np.ndarray:
        values = [moment[key] for moment in moments]
        return np.asarray(values[0] if len(values) == 1 else values, dtype).reshape(len(moments), *shape)
    axes = decoder.axes()
    baselines = np.transpose(np.triu_indices(len(axes["antennas"])))
    products = ["I"] if axes["polarisations"] == 1 else ["XX", "XY", "YX", "YY"]
    shape = len(baselines), len(axes["frequencies"]), len(products)
    return Visibilities(
        data=by_time("data", np.complex64, *shape), weights=by_time("weights", np.float32, *shape),
        uvw=by_time("uvw", float, len(baselines), axes["bands"], 3)[:, :, 0],
        times=by_time("time", "datetime64[ns]"),
        interval=axes["interval"], scans=by_time("scan", int),
        fields=np.array([moment["field"].decode(errors="replace") for moment in moments], str),
        centres=by_time("centre", float, 2), antennas=axes["antennas"], baselines=baselines,
        frequencies=np.array(axes["frequencies"]), products=products)
