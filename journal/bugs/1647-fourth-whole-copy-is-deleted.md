# 1647: Input that was logged as four whole copies is lost with three disks

Two machines of six are off, so a feed has four whole copies. When the two return, one of those copies is deleted. Under a clean status, those rounds are then lost with three disks, which the coded rounds before and after them survive.

**Promise.** The table in docs/promises.md: such a feed may lose "2, or 3" machines "once all `n` have it".

**Cause.** `Survey` wants at most `Code::kMirrors` whole copies of a sealed segment, whatever its `n`.

**Fix and cost.** Those of [313](313-three-machines-take-the-checkpoint-along.md): among five machines or more, mirrored input keeps four copies.

**Test.** `tests/system/logs/four_whole_copies_survive_three_losses.py`.

**Found by** a tester of the operator's tools.
