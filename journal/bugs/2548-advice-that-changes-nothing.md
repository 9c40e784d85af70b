# 2548: a receiver advised the buffer that it had

**How it showed.** For a stream of 1,712 million samples a second, it said that its buffer held only 128 MiB, and advised setting 128 MiB.

**Cause.** It warned whenever the buffer held under 0.1 s, though it never asks for more than 128 MiB.

**Fix.** It warns only if it got less than it asked for.

**Test.** `radio/tests/system/packets/receiver_advises_only_a_larger_buffer.py`.
