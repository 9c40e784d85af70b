"""An FX correlator in float64, from the formulas in Thompson, Moran and Swenson, chapters 4 and 8.

It shares no code with the stages, and takes its geometry by another road: from astropy, through azimuth and elevation.
"""
import tomllib
import warnings
from pathlib import Path

import astropy.units as u
import numpy as np
from astropy.coordinates import AltAz, EarthLocation, SkyCoord
from astropy.time import Time
from astropy.utils import iers

iers.conf.auto_download = False

LIGHT_SPEED = 299792458
SPECTRA_PER_ROUND = 16
LABEL_BYTES = 72
RECORD = np.dtype([("sum", "<c8"), ("weight", "<u4")])


def voltages(frames, real=False):
    """An antenna's frames as numbers, with NaN where they are flagged."""
    pairs = np.frombuffer(frames, np.int8).reshape(-1, 2).astype(float)
    pairs[(pairs == -128).all(axis=1)] = np.nan
    return pairs.ravel() if real else pairs[:, 0] + 1j * pairs[:, 1]


class Array:
    def __init__(self, graph_path):
        graph = tomllib.loads(Path(graph_path).read_text())
        self.antennas = [node["params"] for node in graph["node"] if node["stage"] == "filter_bank"]
        self.engines = [node["params"] for node in graph["node"] if node["stage"] == "correlate"]
        self.names = [node["name"].removeprefix("filter_") for node in graph["node"] if node["stage"] == "filter_bank"]
        self.shared = graph["defaults"]["params"] | self.antennas[0]
        self.centre = [float(word) for word in self.shared["schedule"].split()[3:5]]
        latitude, longitude, height = self.shared["site"]
        self.site = EarthLocation(lat=latitude * u.deg, lon=longitude * u.deg, height=height * u.m)
        self.cell_rounds = self.shared.get("cell_rounds", 1)
        frame = next(link["frame"] for link in graph["link"] if link["to"].startswith("filter_"))
        self.channels = frame // 32 * self.cell_rounds
        first, count = self.shared.get("zoom", (0, self.channels))
        self.kept = slice(first, first + count)
        self.integration = self.shared["integration"]
        self.lag = next(node["params"]["lag"] for node in graph["node"] if node["stage"] == "label") + self.cell_rounds - 1
        self.frame_bytes = graph["output"][0]["frame"]
        self.round_seconds = frame / 2 / self.shared["bandwidth"]
        first = 0 if self.shared["real"] else -self.channels // 2
        self.baseband = (first + np.arange(self.channels)) * self.shared["bandwidth"] / self.channels
        self.second, self.first = np.tril_indices(len(self.antennas))

    def rounds_for(self, integrations):
        return self.lag + (integrations + 1) * self.integration

    def read(self, output, integrations):
        """The program's output as records by [integration, channel, baseline]."""
        frames = np.frombuffer(output, np.uint8).reshape(-1, self.frame_bytes)[self.rounds_for(0):self.rounds_for(integrations)]
        slices = frames[:, LABEL_BYTES:].reshape(integrations, self.integration, len(self.engines), -1)
        by_engine = slices.transpose(0, 2, 1, 3).reshape(integrations, len(self.engines), -1)
        result = np.dtype([("baselines", RECORD, len(self.first)), ("saturated", "<u4", len(self.antennas))])
        results = by_engine[:, :, :self.engines[0]["channels"] * result.itemsize].copy().view(result)
        return results.reshape(integrations, -1)["baselines"]

    def advances(self, ra_deg, dec_deg, seconds):
        """How long before the site each antenna hears a source, by antenna and then as `seconds` is."""
        x, y = self.shared["polar_motion"]
        orientation = iers.IERS({"MJD": [0, 1e6] * u.d, "UT1_UTC": [self.shared["dut1"]] * 2 * u.s,
                                 "PM_x": [x, x] * u.arcsec, "PM_y": [y, y] * u.arcsec})
        with warnings.catch_warnings(), iers.earth_orientation_table.set(orientation):
            warnings.simplefilter("ignore")  # Of leap seconds that are yet to be announced.
            times = Time(self.shared["start"], format="unix") + seconds * u.s
            seen = SkyCoord(ra_deg * u.deg, dec_deg * u.deg).transform_to(AltAz(obstime=times, location=self.site))
        azimuth, elevation = seen.az.rad, seen.alt.rad
        towards = [np.cos(elevation) * np.sin(azimuth), np.cos(elevation) * np.cos(azimuth), np.sin(elevation)]
        return np.array([antenna["position"] for antenna in self.antennas]) @ towards / LIGHT_SPEED

    def window(self):
        per_sample, taps = 2 if self.shared["real"] else 1, self.shared["taps"]
        x = (np.arange(taps * per_sample * self.channels) + 0.5) / (taps * per_sample * self.channels)
        window = np.sin(np.pi * x) ** 2 * np.sinc(taps * (x - 0.5))
        return window * np.sqrt(per_sample / np.sum(window ** 2))

    def spectra(self, signal, advances, correction):
        """By [spectrum, channel]. `correction(round)` gives the complex gain, and how late the signal is."""
        real, taps, bandwidth = self.shared["real"], self.shared["taps"], self.shared["bandwidth"]
        per_sample = 2 if real else 1
        points = per_sample * self.channels
        window = self.window()
        margin = per_sample * 2 * self.shared["max_delay"] + len(window)
        padded = np.concatenate([np.full(margin, np.nan), signal])
        rows = []
        for r, advance in enumerate(advances):
            gain, late = correction(r)
            early = advance - late
            whole = round(early * bandwidth)
            ends = margin + (r * SPECTRA_PER_ROUND + 1 + np.arange(SPECTRA_PER_ROUND)) * points
            ends -= per_sample * (self.shared["max_delay"] + whole)
            folded = (padded[ends[:, None] + np.arange(-len(window), 0)] * window).reshape(-1, taps, points).sum(axis=1)
            spectrum = np.fft.rfft(folded)[:, :-1] if real else np.fft.fftshift(np.fft.fft(folded), axes=1)
            turns = self.shared["frequency"] * early + self.baseband * (early - whole / bandwidth)
            rows.append(spectrum * (gain or np.nan) * np.exp(-2j * np.pi * turns))
        spectra = np.concatenate(rows)
        return np.where(np.maximum(abs(spectra.real), abs(spectra.imag)) < 127.5, spectra, np.nan)

    def correlate(self, signals, integrations, correction=lambda index, r: (1, 0)):
        """Sums and weights, by [integration, channel, baseline]."""
        held_back = self.shared["max_delay"] + (self.shared["taps"] - 1) * self.channels / 2
        cells = np.arange(integrations * self.integration // self.cell_rounds)
        sampled = (cells + 0.5) * self.cell_rounds * self.round_seconds - held_back / self.shared["bandwidth"]
        advances = self.advances(*self.centre, sampled)
        spectra = np.array([self.spectra(signal, advances[index], lambda r: correction(index, r))
                            for index, signal in enumerate(signals)])
        spectra = spectra.reshape(len(signals), integrations, -1, self.channels)[..., self.kept]
        good = ~np.isnan(spectra)

        def pairs(values):
            return np.einsum("jnsc,insc->ncji", values, values.conj())[:, :, self.second, self.first]
        return pairs(np.where(good, spectra, 0)), pairs(good.astype(int))

    def assert_agrees(self, records, sums, weights):
        """The only error allowed is that of rounding each part of each spectrum to a whole number.

        That adds noise of variance 1/6 to a spectrum. The sum of n products of inputs of mean power p and q is then off
        by sqrt(n (p + q) / 6), root mean square, and the sum of an input's squares is also too high by n / 6.
        """
        np.testing.assert_array_equal(records["weight"], weights)
        own = self.first == self.second
        power = sums[:, :, own].real / np.maximum(weights[:, :, own], 1)
        sigma = np.sqrt(weights * (power[:, :, self.first] + power[:, :, self.second]) / 6)
        error = np.abs(records["sum"] - sums - own * weights / 6)
        np.testing.assert_array_equal(error[weights == 0], 0)
        sigmas = error[weights > 0] / sigma[weights > 0]
        rms = np.sqrt(np.mean(sigmas ** 2))
        relative = np.max(error[weights > 0]
                          / (weights * np.sqrt(power[:, :, self.first] * power[:, :, self.second]))[weights > 0])
        print(f"error: {rms:.3f} of the prediction; at worst {sigmas.max():.1f} sigma, {relative:.1e} of the power")
        assert rms < 1.05 and sigmas.max() < 5.5
