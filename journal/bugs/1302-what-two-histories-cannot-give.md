# 1302: Five limits of recovery that were examined as bugs

**Found by** a review of the stated limits. Nothing was changed for these. In each but the last, two different pasts leave the same bytes on every machine that can be asked,
so no program can treat them differently.

**A backup of everything is taken for the truth.** Copy a stopped cluster, feed the original, and start the copy. It is bit for bit a cluster that was switched off when the copy was made,
and that must go on. Only a witness outside the copy can tell: a running `feed` does (`OldDisks.IfOnlyTheClientKnowsItNamesTheLostRounds`), and so does any original disk that returns (`ABackup`).
To wait for an operator after every power cut would lose live samples, and ask him what he cannot check either.

**A longer `--retain`, or a pin, cannot bring back what another history has deleted.** The deleting machines obeyed the last order that they were given, and the later one may not have existed yet.
The machines that take the later order serve an old snapshot, and cannot tell that from the others' being switched off. To refuse it until all are back would refuse every pin on a large cluster.
What any disk still has is kept, and pinned rounds that are gone are named as lost (`ALateRetention`). That a later loss passed for such a trim could be mended: [1301](1301-loss-before-a-gap-was-called-a-trim.md).

**A deleted run returns if another history has rounds that the deletion did not know of.** Those may have been acknowledged after the deletion, by machines on an old etcd, or before it, by
machines that were away. The two histories have exchanged no message, so only their clocks order them, and [122](122-deletion-took-later-rounds.md) lost rounds by believing those.
One of the two promises must give way, and a second `delete` costs less than lost input (`ADeletion`). For the same reason only clocks can rank a stop and a submission of two histories. No round depends on that.

**`read --dir` may give rounds that were never acknowledged.** Let one folder of two have 200 rounds more. Either the power went before the other had written them, or both had, and the other was put back
to a snapshot. To leave them out is bug 124 (tests/system/recovery/stopped_folder_with_an_old_disk_reads_whole.py). A mark of the acknowledgement, synced before it is sent, would double the latency and only
move the doubt to that mark. The bytes are the sender's own, and a restart keeps the same rounds.

**Output that another history has trimmed may be made again,** if a pin keeps the shorter of the two. That is what the pin asked for, and the bytes are right
(`Wings.OutputThatIsMadeAgainAfterAnotherHistoryHasTrimmedItHasTheSameBytes`).

**Since then.** `read --dir` prints a feed only as far as a quorum of the folders has it. If some have more, it names those rounds and exits 1, so it neither hides them nor passes them for acknowledged.
An output is read as before, since its later rounds come from acknowledged input. `stopped_folder_with_an_old_disk_reads_whole.py` checks both the refusal and that a restart gives the rounds.
