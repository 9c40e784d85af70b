# 1909: A pin keeps output that cannot be computed again, and that then bars a drain

**How it showed.** A recording with `--retain` has a pin of rounds 1,700 to 2,600. Every copy of its output is erased. The rest comes back, but rounds 1,500 to 1,531 stay lost. Status is never clean again, and `drain` exits 1 and advises deleting the run.

**Promise.** Output that loses every copy is computed again, also within a pin.

**Cause.** `Pin::held` begins at the cut for every log. A node starts from that cut only at the cut plus its offset, so the pin keeps output that nobody asked for and nothing can make again. The oldest rounds within the retention of a run that has ended stay lost likewise, up to its first record.

**Fix.** Once such rounds are lost, and lie in no pin's span, they count as trimmed. A pin's record is now wanted for the pin's own sake, and not only because some log has its round.

**Cost.** None. Rounds within the retention were asked for, so those that cannot be made again are still called lost.

**Test.** `tests/system/logs/pin_keeps_no_output_that_cannot_be_made_again.py`.

**Found by** a tester of the core.

**The rest.** Input is now trimmed only up to the kept checkpoint before the oldest retained output ([why, and where not](../recovery/room-is-promised.md#input-is-kept-for-the-oldest-output)). The test is `RetainedOutput`, in `tests/sim/logs/promised_room_test.cpp`.

**One failure of the test, in seven, was never traced,** and its output was not kept. It has since passed 58 times in 58, and 40 in 40 with slow boots, frozen agents and the pinned bytes compared, and 30 in 30 at a load of over 100 on 32 cores.

**Where the stride is longer than the retention,** input back to a record would take a multiple of the room that `--retain` allows. Such a run keeps a checkpoint for each third of its retention instead,
but let each go as soon as the output was trimmed past it: 72 to 296 of 3,000 retained rounds were then lost for good. Now the last one before the output stays, and input is trimmed only up to it. That costs up to a third more input.
We had rejected this, thinking that it fails once checkpoints take longer to save than the retention lasts. It does not: output is never trimmed past the safe checkpoint either, so the one before it is still there.
The spacing counts the graph's depth too. Otherwise, with a depth beyond the retention, each successor would be thinned out before it was old enough, and input would never be trimmed again.
At first `--retain 0` then kept a whole checkpoint's input, since output was trimmed only to the safe cut, and a node starts from that cut some rounds later. Those rounds now go too, unless the retention asks for them.
It also kept checkpoints whose input full disks had taken, which only used room. And it uncovered [an older way to stand](1215-large-state-stands-on-full-disks.md).

**What is left** is a choice. While feeds are about to wait for room, that input is trimmed, since new samples cannot be had again, and the output has three copies.
