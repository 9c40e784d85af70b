# 1203: With the other racks full, every copy ended in one rack, under a safe status

Two of three racks had full disks, and a machine in one of them failed. The repair made three whole copies in the third rack and struck the failed holder off.
Status said that any rack could be lost. Losing that one lost acknowledged input.

**Cause.** A rack's share of a segment grows when others are away or full. For shards, what a rack has beyond what the segment can lose gets a second holder elsewhere.
`Survey` returned before that step for whole copies, so three in one rack were complete.

**Fix.** Whole copies go by the rule for shards, with `k` = 1. The rule also no longer counts on holders that no disk has room for.
Status, drains, the closing of ended runs and the deletion of spare copies all ask the same survey.

**Not chosen.** Taking a rack's share from all machines, full or not, is one line. But an output would then stay at one copy where two in one rack could be had, and a seal could not go round a full rack.

**Cost.** While only one rack has room, a segment may keep a fourth holder, and is not called redundant.

**Test.** `InRacks.WholeCopiesInTheOnlyOneWithRoomAreNotEnough`, which fails without the fix, and `tests/system/disks/full_racks_leave_no_input_in_one_rack.py`, which fails on 5a247431.
The script that found it needs a feed with one whole copy outside the large rack. Since [313](313-three-machines-take-the-checkpoint-along.md) there are two, so this one takes each away in turn.

**Found by** a tester of the logs.
