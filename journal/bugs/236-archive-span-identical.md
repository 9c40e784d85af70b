# 236: the audit of an archive's span said `identical` of frames that differ

An output is hashed in blocks of 1 MiB. Where a span covered only part of one, each round's CRC-32C stood in, and frames that end in their own CRC-32C all have the same.

A checksum now never counts as a comparison. An export also writes 16 bytes of each output frame's SHA-256 (`outputs/NAME/ROUND.digests`), and a part of a block is compared with those.
An earlier archive has none. There the rest of the block is made by a second re-run, and the whole is hashed; if that does not match, the verdict is `could not tell`.
To run whole blocks always was rejected: a span would need input from outside it, and a difference beside the span would count against it.

Test: `tests/system/archives/span_whose_bytes_differ_is_not_identical.py`, for `audit` and `replay`, with and without digests.
Cost: an archive has 16 more bytes for each round of each output with frames of up to 512 KiB, and its export hashes those twice. The format is still 2.
A span of an earlier archive reads and runs up to a block and a checkpoint's distance more at each end.

**Found by** the review that listed the known bugs at c29404f.
