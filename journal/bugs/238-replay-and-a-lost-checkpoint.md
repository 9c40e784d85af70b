# 238: a replay never got past a lost checkpoint

It failed with `no disk has the checkpoint at round R any more`, and so did the same command for ever, since a resumed re-run kept the cuts that it had.

A replay that has failed now takes the start that the command has just planned. Its borrowed feeds then begin earlier, which takes back no trim, since they have no rounds of their own.
What it has saved stays, and is compared.

Test: `tests/system/archives/replay_gets_past_a_lost_checkpoint.py`, which now also compares the bytes, and audits the replay.

**Found by** the review that listed the known bugs at c29404f.
