# 1360: A capture exited 0 though the feed lacked some of its samples

**Found** while fixing [1209](1209-samples-are-lost-at-each-seam.md).

**Symptom.** `receive --pcap` exited 0 if the feed had flags or other samples in the middle of the capture's rounds, or if its parts were joined in the wrong order.

**Cause.** Only a capture that added nothing was checked, and only for flags at its first and last byte.

**Fix.** Every sample that is passed over is compared with the log, and a packet that comes after its gap was flagged is noted. Either gives exit code 1. One packet in a hundred may have other samples, since those are wrong stamps that were rightly left out.

**Cost.** A capture that is given again reads its rounds back. If they were trimmed it now fails, as `feed` does.

**Test.** `radio/tests/system/captures/capture_fails_if_the_feed_lacks_any_part.py`.
