# 610: two kinds of stray VDIF frame were still logged

**Cause.** One that was just 65 ahead was released as it was about to be dropped. At the end, only one over 64 ahead was dropped.

**Fix.** It is dropped one frame sooner. At the end, so is any after a gap that more than four earlier frames have followed, or whose neighbours in the input leave room for just it.

**Test.** `radio/tests/system/vdif/stray_65_ahead_or_near_the_end_is_left_out.py`, and `Vdif.ADamagedStampNearTheEndIsLeftOutIfAnyFrameFollowsIt`.

**The very last frame** has none after it to show its stamp wrong. Where an exit code vouches for the input, one that follows a gap is logged only if `--until` names its round: `radio/tests/system/vdif/last_frame_after_a_gap_needs_the_users_word.py`. So it is from a source, whose message status shows: `radio/tests/system/vdif/source_does_not_believe_a_last_stamp.py`.

**Found by** an independent tester, who attacked the fix of 507.
