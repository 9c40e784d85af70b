# 263: small packets shortened `--hold`

**Cause.** Each packet was charged as at least 256 bytes, against a limit that counts samples.

**Fix.** Only samples are counted, so the limit is one of time.

**Test.** `radio/tests/system/packets/small_packets_get_the_whole_hold.py`.

**Cost.** Each packet that is held takes about 100 bytes beyond its samples.

**Found by** the review that listed the known bugs at c29404f.
