# 5506: A new option hid that the streams had shifted

**Kind.** Wrong answer, found by a trial of the fix of [4633](4633-retiring-an-antenna-shifts-the-streams.md).

**How it showed.** An antenna was retired, and `--sender {10.8.0.1+antenna}` was added at the same `switch`. a2 was logged with a1's samples.

**Cause.** Two commands had one stream only if each had all the words that set the other apart.

**Fix.** It is enough if one has the other's, or if they share a word that no other feed has. To read `--listen` and `--thread` would have left out every source that is not a receiver.

**What is left.** The shift is not seen if the address itself is spelled in another way.

**Test.** `next_run_test.cpp`.
