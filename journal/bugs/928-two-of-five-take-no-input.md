# 928: With only two of five or more machines up, no new input is taken

**[A stated limit](../../docs/limits.md).** All but two machines are down: the graph runs on what is logged, and the feeds wait, so live samples beyond a receiver's hold are lost. Start a third machine, or `forget` until fewer than five are left.

That follows from promise 5. It is the cost of the fix of [760](760-two-of-five-acknowledge-on-two-disks.md), which lost acknowledged input, and was the worse bug.

**Why no fix is possible.** A frame that is on two disks cannot survive the loss of both. So either it is acknowledged though unsafe (F1), or the graph sees it though unsafe (F7), or it waits.
That covers new input only. That a plain `read --feed` may exit 1 meanwhile, and that `--retain` trims less, are costs of this design, and have not been shown to be necessary.

**Test.** `tests/system/logs/two_of_five_take_no_input.py`: nothing is acknowledged, status says why, and the same client goes on once a third machine is back.

**Found by** an independent checker, who reviewed the fix of 760.
