# 786: A capture is left out after an outage, if its path has become shorter

**Symptom.** A captured stream comes back from an outage over a path that is more than 0.3 s shorter: the rest is counted as `early`, with exit 0, and with `--until` is flagged. Log a capture without `--until` first, and give it again if much was `early`.

**Cause.** The stream seems to have jumped ahead. A live receiver knows better by UTC.

**What was tried.** To compare the capture's times with UTC too. That logged samples in the wrong rounds if its clock was ahead ([952](952-capture-believes-stamps-that-jump.md)), which is worse, and was undone.
To believe UTC only just after a silence has not been tried.

**Fix.** A capture's own times no longer judge its stamps; see [a stream is declared](../observatory/declared-streams.md).

**Test.** `radio/tests/system/captures/capture_is_logged_after_an_outage.py`.

**Found by** an independent tester of the clients and connectors.
