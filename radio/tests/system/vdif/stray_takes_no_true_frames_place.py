#!/usr/bin/env python3
"""A wrong answer, and a loss. C9 and docs/correlator.md: "Time stamps decide the rounds", and "A damaged header ... ends the feed with exit code 2".

A recording of 6 s has one flipped bit, in the seconds of one frame's header. `feed --vdif` exits 0.
  within: the frame seems 2 s later. It is kept until the stream gets there, and logged at full weight. The true frame, with other bytes, is dropped as a repeat.
  beyond: it seems 8 s later, beyond the recording's end. Then 3 s of flags are acknowledged after the last true frame, and the stray after them. The next
          recording, which has those seconds, can never be logged: it is passed over as "flagged already", and refused at the stray.
`receive` drops such a stray (Sequencer::drop_strays). With FLIP=0 all is right. The promise holds if the feed is refused, or the stray's own round is flagged."""
# Bug: 507
# Cases: beyond
import sys
sys.dont_write_bytecode = True
from support.lab import *

PER_SECOND, SIZE, DAMAGED = 500, 256, 600
def samples(n): return bytes([1 + n // 100, 1 + n % 100]) * (SIZE // 2)
def recording(numbers): return bytearray(b"".join(vdif(n, PER_SECOND, samples(n)) for n in numbers))
with Lab() as c:
    design(c.graph, "--inputs", 2, "--bandwidth", 64000, "--channels", 8, "--integration", 128); c.run()
    first = recording(range(3000)); bit = 8 if "beyond" in sys.argv else 2
    at = DAMAGED * (32 + SIZE); need(not first[at] & bit, "the bit is set already")
    if os.environ.get("FLIP") != "0": first[at] ^= bit
    for begin, frames in ((0, first), (3000, recording(range(3000, 6000)))):
        done = c("feed", "ant0", "--vdif", "--from", begin, input=bytes(frames))
        print(f"from {begin}: exit {done.returncode}, {done.stdout.decode().splitlines()[-1:]}; {done.stderr.decode().strip()}")
        if done.returncode == 2 and (b"byte offset" in done.stderr or b"other bytes" in done.stderr): break
        ok(done)
    feed = ok(c("read", "--feed", "ant0"), "read"); rounds = [feed[at:at + SIZE] for at in range(0, len(feed), SIZE)]
    flagged = [n for n, got in enumerate(rounds) if got == FLAG * SIZE and n != DAMAGED]
    wrong = [n for n, got in enumerate(rounds) if got != FLAG * SIZE and (n >= 6000 or got != samples(n))]
    print(f"of {len(rounds)} rounds, {wrong} have another frame's samples, and {len(flagged)} more are flags")
    sys.exit(int(bool(wrong) or len(flagged) > 1))
