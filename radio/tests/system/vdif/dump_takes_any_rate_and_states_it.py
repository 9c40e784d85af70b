#!/usr/bin/python3
"""A channel of 195.3125 kHz has no whole number of VDIF's words in a second, so its dump is DADA, with the feed's own
bytes and their time. `dump` says the rate, which a VDIF file of under a second does not show."""
# Bug: 2546
# Bug: 2547
# Cases: vdif
import os
import sys

from support.lab import Lab, design, ok

RATE = 204800 if "vdif" in sys.argv else 195312.5
samples = os.urandom(40 * 256)

with Lab() as c:
    design(c.graph, "--inputs", 2, "--radius", 5, "--bandwidth", RATE, "--channels", 8)
    c.run("--rate", "max")
    ok(c("feed", "ant0", input=samples), "feed")
    done = c("dump", c.root / "burst", "--antennas", "ant0", "--from", 10, "--to", 30)
    assert done.returncode == 0 and f"at {RATE} samples a second" in done.stderr.decode(), done.stderr
    assert os.listdir(c.root / "burst") == ["ant0.vdif" if "vdif" in sys.argv else "ant0.dada"]
    if "vdif" not in sys.argv:
        file = (c.root / "burst/ant0.dada").read_bytes()
        header = dict(line.split() for line in file[:4096].rstrip(b"\0").decode().splitlines())
        assert file[4096:] == samples[10 * 256:30 * 256]
        assert [header[key] for key in "UTC_START OBS_OFFSET FILE_SIZE TSAMP NDIM FREQ".split()] == [
            "2027-03-01-03:00:00", "2560", "5120", "5.12", "2", "1400"], header
        assert float(header["MJD_START"]) == 61465.125
