# 364: a standby that prints frames was called warm

Nothing that a standby prints is kept, so a live stream lost samples although status had named one.

**Cause.** A source that says nothing is trusted.

**Fix.** An agent reports a source that has printed as unable to stand by, as [`feed` says of itself](156-feed-as-standby.md).

**Test.** `tests/system/sources/source_that_prints_is_never_warm.py`.

**Cost.** The head of such a feed no longer follows its node, unless `standby` is left out.

**Found by** its author, while fixing 156.
