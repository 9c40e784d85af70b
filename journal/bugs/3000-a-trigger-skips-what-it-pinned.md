# 3000: A trigger skipped the bursts that it had pinned

**Kind.** Loss. It was in no release. While the folder could not be written for longer than the retention, 10 of 20 events got no dump, 8 pins stayed for ever, and status was clean afterwards.

**Cause.** A dump that failed ended the process, and so the pinning. Its successor began where trimming had got to, and so passed over the pinned rounds before that.

**Fix.**
- A dump that fails goes to the back of the queue, so one bad dump holds up no other. The bookmark stays before it. Once the run has ended each has one more try, and the process fails if any is left.
- The reader never touches the folder, which may hang.
- It begins at the bookmark or its own earliest pin, reads all that the output still has, and takes trimmed rounds for quiet ones. That also serves a reader that trimming overtakes.
- It repeats the error each second. Status shows the words of a source that stands still, but had excused any that printed its frames, since a graph may hold that back. None holds a trigger back.

**Rejected.** One pin from the bookmark on, as `export --follow` has, would also cover a trigger that is down. But a folder that stayed away would then fill the disks and stop the recording.

**Left.** A write that hangs, and does not fail, is not shown in status. Pinning goes on.

**Test.** `trigger_retention_test.py`.
