# 992: a sender's other polarisation, first heard in a long silence, was logged as the feed's

**Cause.** Since 987 a stream to another address was followed if the feed's own stayed away, though the two had never been compared.

**Fix.** That is undone. Another address stands in only once it has been seen to have the same samples.

**Test.** `radio/tests/system/packets/long_gap_brings_in_no_other_polarisation.py`, which its finder saw fail without the fix. Those of 987 and 932 now send to both addresses for a moment.

**Cost.** [993](993-turned-stream-is-left-out.md), whose test is what that of 987 was.

**Found by** an independent checker, who attacked the fix of 931.
