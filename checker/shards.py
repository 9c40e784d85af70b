"""The erasure code, written again from its definition, and what a set of copies and shards is worth.

A frame is cut into k shards of whole words, numbered from 1 and padded with 0xA5. Shard s > k is the sum over the
first k of shard j / ((s - 1) xor (j - 1)), byte by byte, in GF(256). Shard 0 is the whole frame.
"""
import functools
import itertools
from collections import defaultdict, namedtuple

WHOLE = 0
POLYNOMIAL = 0x11D

# Only the shards of one epoch go together.
Piece = namedtuple("Piece", "machine epoch shard k")


def product(a, b):
    result = 0
    while b:
        result ^= a * (b & 1)
        a, b = a << 1 ^ POLYNOMIAL * (a >> 7), b >> 1
    return result


@functools.cache
def multiples(factor):
    return bytes(product(factor, value) for value in range(256))


def inverse(value):
    return multiples(value).index(1)


def combine(factors, rows):
    total = 0
    for factor, row in zip(factors, rows):
        total ^= int.from_bytes(row.translate(multiples(factor)))
    return total.to_bytes(len(rows[0]))


def factors_of(shard, k):
    return bytes(int(j == shard - 1) if shard <= k else inverse(shard - 1 ^ j) for j in range(k))


def shard_bytes(frame_bytes, k):
    return -(-frame_bytes // (4 * k)) * 4


def encode(frames, shard, k):
    """That shard of each of these frames, one after another."""
    if shard == WHOLE:
        return b"".join(frames)
    size = shard_bytes(len(frames[0]), k)
    def cut(j):
        return b"".join(bytes(frame[j * size:(j + 1) * size]).ljust(size, b"\xA5") for frame in frames)
    return cut(shard - 1) if shard <= k else combine(factors_of(shard, k), [cut(j) for j in range(k)])


def decode(shards, k, frame_bytes):
    """The frame, from a dict of k or more of its shards."""
    rows = [factors_of(shard, k) + data for shard, data in list(shards.items())[:k]]
    for j in range(k):
        rows[j:] = sorted(rows[j:], key=lambda row: row[j] == 0)
        pivot = rows[j].translate(multiples(inverse(rows[j][j])))
        rows = [pivot if i == j else combine([1, row[j]], [row, pivot]) for i, row in enumerate(rows)]
    return b"".join(row[k:] for row in rows)[:frame_bytes]


def is_readable(pieces):
    shards = defaultdict(set)
    for piece in pieces:
        shards[piece.epoch, piece.k].add(piece.shard)
    return any(len(found) >= k for (_, k), found in shards.items())


@functools.cache
def worth(pieces):
    """How many whole copies a frozenset of one round's pieces is as good as: the fewest machines whose loss loses it."""
    machines = {piece.machine for piece in pieces}
    return next(count for count in itertools.count() for gone in itertools.combinations(machines, count)
                if not is_readable([piece for piece in pieces if piece.machine not in gone]))


def owed(pieces, machines):
    """What a round must be worth once repairs are over, on so many machines."""
    is_coded = any(piece.shard != WHOLE for piece in pieces)
    return 3 if machines >= (5 if is_coded else 3) else 2
