"""An FX correlator in float64, from the formulas in Thompson, Moran and Swenson, chapters 4 and 8.

It shares no code with the stages, and takes its geometry by another road: through azimuth and elevation.
"""
import tomllib
from pathlib import Path

import numpy as np

LIGHT_SPEED = 299792458
SPECTRA_PER_ROUND = 16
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
        self.shared = self.antennas[0]
        self.channels = sum(engine["channels"] for engine in self.engines)
        self.integration = self.engines[0]["integration"]
        self.lag = self.engines[0]["lag"] + graph["defaults"]["delay"]
        self.frame_bytes = graph["output"][0]["frame"]
        self.round_seconds = self.channels * SPECTRA_PER_ROUND / self.shared["bandwidth"]
        first = 0 if self.shared["real"] else -self.channels // 2
        self.baseband = (first + np.arange(self.channels)) * self.shared["bandwidth"] / self.channels
        self.second, self.first = np.tril_indices(len(self.antennas))

    def rounds_for(self, integrations):
        return self.lag + (integrations + 1) * self.integration

    def read(self, output, integrations):
        """The program's output as records by [integration, channel, baseline]."""
        frames = output[self.rounds_for(0) * self.frame_bytes:self.rounds_for(integrations) * self.frame_bytes]
        slices = np.frombuffer(frames, RECORD).reshape(integrations, self.integration, len(self.engines), -1)
        by_engine = slices.transpose(0, 2, 1, 3).reshape(integrations, len(self.engines), -1)
        return by_engine[:, :, :self.engines[0]["channels"] * len(self.first)].reshape(integrations, self.channels, -1)

    def advances(self, ra_deg, dec_deg, seconds):
        """How long before the site each antenna hears a source."""
        latitude, longitude = np.radians(self.shared["site"])
        days = (self.shared["start"] - 946728000 + seconds) / 86400
        hour_angle = 2 * np.pi * (0.7790572732640 + 1.00273781191135448 * days) + longitude - np.radians(ra_deg)
        dec = np.radians(dec_deg)
        elevation = np.arcsin(np.sin(latitude) * np.sin(dec) + np.cos(latitude) * np.cos(dec) * np.cos(hour_angle))
        azimuth = np.arctan2(-np.cos(dec) * np.sin(hour_angle),
                             np.cos(latitude) * np.sin(dec) - np.sin(latitude) * np.cos(dec) * np.cos(hour_angle))
        towards = [np.cos(elevation) * np.sin(azimuth), np.cos(elevation) * np.cos(azimuth), np.sin(elevation)]
        return np.array([antenna["position"] for antenna in self.antennas]) @ towards / LIGHT_SPEED

    def spectra(self, signal, index, rounds, correction):
        """By [spectrum, channel]. `correction(round)` gives the complex gain, and how late the signal is."""
        real, taps, bandwidth = self.shared["real"], self.shared["taps"], self.shared["bandwidth"]
        per_sample = 2 if real else 1
        points = per_sample * self.channels
        x = (np.arange(taps * points) + 0.5) / (taps * points)
        window = np.sin(np.pi * x) ** 2 * np.sinc(taps * (x - 0.5))
        window *= np.sqrt(per_sample / np.sum(window ** 2))
        margin = per_sample * 2 * self.shared["max_delay"] + len(window)
        padded = np.concatenate([np.full(margin, np.nan), signal])
        rows = []
        for r in range(rounds):
            gain, late = correction(r)
            held_back = self.shared["max_delay"] + (taps - 1) * self.channels / 2
            sampled = (r + 0.5) * self.round_seconds - held_back / bandwidth
            early = self.advances(*self.shared["centre"], sampled)[index] - late
            whole = round(early * bandwidth)
            ends = margin + (r * SPECTRA_PER_ROUND + 1 + np.arange(SPECTRA_PER_ROUND)) * points
            ends -= per_sample * (self.shared["max_delay"] + whole)
            folded = (padded[ends[:, None] + np.arange(-len(window), 0)] * window).reshape(-1, taps, points).sum(axis=1)
            spectrum = np.fft.rfft(folded)[:, :-1] if real else np.fft.fftshift(np.fft.fft(folded), axes=1)
            turns = self.shared["frequency"] * early + self.baseband * (early - whole / bandwidth)
            rows.append(spectrum * (gain or np.nan) * np.exp(-2j * np.pi * turns))
        return np.concatenate(rows)

    def correlate(self, signals, integrations, correction=lambda index, r: (1, 0)):
        """Sums and weights, by [integration, channel, baseline]."""
        rounds = integrations * self.integration
        spectra = np.array([self.spectra(signal, index, rounds, lambda r: correction(index, r))
                            for index, signal in enumerate(signals)])
        spectra = spectra.reshape(len(signals), integrations, -1, self.channels)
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
