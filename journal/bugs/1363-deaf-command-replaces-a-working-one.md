# 1363: A changed source command that got no samples replaced the one that did

**Found by** a review of the documents, which stated it as a limit.

**Symptom.** After a change to a wrong port, every sample was lost from 30 s on, or from 10 s on if the receivers said nothing of their warmth. So were some whenever the head moved to such a receiver before it listened.

**Cause.** Timers stood in for evidence: the old receiver was ended when the new one had run for long enough.

**Fix.** A head's old receiver stays for as long as it gets samples, until another says that it is warm or has supplied the feed. One that says nothing can only show that at the head, so it gets the head on trial while the last one stands by. If it supplies nothing for 2 s, the head goes back. The same holds for any other move to it.

The head goes back only to a receiver that had samples when it left. Otherwise it would go to and fro for as long as the antenna is silent, and the attendant would never see an unbroken silence.

**Cost.** Each failed trial holds the feed up for 2 s. A change waits for good if no other machine gets the packets, until the operator kills the old receiver. A receiver that says nothing must supply within 2 s of getting the head.

**Test.** `SourceChanges.*`, and `tests/system/sources/change_to_a_deaf_receiver_loses_no_sample.py`.
