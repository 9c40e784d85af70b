# Bad frames and extended headers in VDIF

**The problem.** One cut-off frame, or one of a recorder's fill pattern, ended a recording with no way on. And a header that stated half the graph's rate
was logged squeezed into the first half of each second, with exit code 0.

**Damage.** To skip one frame's length would do for a fill pattern, but not for a frame that was cut off in the middle of a file.
So the next header is searched for, byte by byte, and known by being like those before it. At the start there are none, so two in a row must agree.

A cut-off frame has a sound header, and the next header among its samples. Waiting for the header after it would show that, but holds the last frame of a live pipe back for
as long as the antenna is silent. Its samples are searched for a header instead. That missed a frame that lacks fewer than 16 bytes, or that is followed by rubbish, so [now it waits too](../bugs/1234-cut-vdif-frame-is-logged.md).

Going on must not hide a wrong option. What misfits from the first frame is refused at once, and so are frame numbers that count on past the end of a second:
with a rate that is a little too low, few in a row would ever misfit. Anything else is refused when it has lasted 64 frames.

**Extended headers.** The fields are as in the `baseband` package and in DiFX's `vdifio.h`.

- A lower sideband could be turned over unasked. But the bit is 0 in any header whose writer never set it, and the graph's frequency must then be the band's foot, and not its oscillator. So it is refused until `--sideband` says which.
- `baseband` doubles EDV 1's rate for real samples, and notes that this may be wrong. Both readings are accepted, and [the frame numbers decide](../bugs/1235-half-the-rate-is-squeezed.md).
- An unknown version is named and not read. Refusing it would stop recordings whose first four words say all that is needed.
