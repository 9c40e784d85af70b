# 1320: One dump removed the pin of another

`dump --unpin` let go of the pin that an earlier dump of the same span had said would stay, or that one beside it still needed.

**Cause.** The pin was named by its rounds alone.

**Fix.** With `--unpin` the name also has a checksum of the host, the folder and the antennas. It is not random, so that a dump which is interrupted and given again leaves no pin behind.
A dump of a guest's own and shared inputs now makes one pin, on the guest, where it made two of which the second could be refused.

**Cost.** `dump --unpin` no longer serves to remove an earlier dump's pin. `unpin` does.

**Test.** `radio/tests/system/attendant/recording_test.py`.

**Found by** a reader of the code.
