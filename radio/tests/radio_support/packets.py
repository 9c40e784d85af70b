"""Digitisers' packets and captures of them, made from the formats' descriptions and not by the program."""
import struct

import numpy as np

START = "2020-01-01T00:00:00"  # VDIF's epoch 40.
FIRST_SAMPLE = 0x123456789000
HEAP = 4096


def vdif(number, codes, per_second, thread=0):
    """A frame of real samples of 8 bits."""
    return struct.pack("<4I16x", number // per_second, 40 << 24 | number % per_second, (32 + len(codes)) // 8,
                       7 << 26 | thread << 16) + bytes(codes)


def spead(counter, items, payload, most=65000):
    """The packets of a heap. Only the first has its items, which are (immediate, id, value)."""
    for offset in range(0, len(payload), most):
        part = payload[offset:offset + most]
        pointers = [(1, 1, counter), (1, 2, len(payload)), (1, 3, offset), (1, 4, len(part)), *(() if offset else items)]
        yield (struct.pack(">4BHH", 0x53, 4, 2, 6, 0, len(pointers)) +
               b"".join(struct.pack(">Q", mode << 63 | id << 48 | value) for mode, id, value in pointers) + part)


def meerkat(number, samples, polarisation=0, most=65000):
    bits = np.unpackbits(samples.astype(">i2").view(np.uint8)).reshape(-1, 16)[:, 6:]
    items = [(1, 0x1600, FIRST_SAMPLE + number * HEAP), (1, 0x3101, 14 + polarisation), (1, 0x3102, 0), (0, 0x3300, 0)]
    return list(spead(2 * number + polarisation + 2, items, np.packbits(bits).tobytes(), most))


def pcap(datagrams):
    """Of (port, payload), ten microseconds apart."""
    out = [struct.pack("<IHH8xII", 0xA1B2C3D4, 2, 4, 1 << 18, 1)]
    for i, (port, payload) in enumerate(datagrams):
        frame = (bytes(12) + struct.pack(">HBxH4xBB2x4B4B", 0x800, 0x45, 28 + len(payload), 64, 17, 10, 0, 0, 1, 10, 0, 0, 2) +
                 struct.pack(">4H", 5000, port, 8 + len(payload), 0) + payload)
        out.append(struct.pack("<4I", 1_800_000_000, 10 * i, len(frame), len(frame)) + frame)
    return b"".join(out)
