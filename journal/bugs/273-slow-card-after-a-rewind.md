# 273: after a rewind, one slow card held a run up for good

**How it showed.** `tidelock_sim --sources --seed 92303773`, at c29404f: a machine with pinned nodes had a slow card, a node was killed, and nothing moved again.

**Cause.** After the rewind a link's backlog went as one message, which took over three seconds. The relay took that for silence, dialled again, and began the message again.
The fix of [193](193-large-frames-on-a-slow-network.md) helps only where 32 KiB arrive in that time.

**Fix.** Each such silence doubles the relay's patience with that machine, up to 24 s, until the next rewind (`link/relay`).

**Test.** `SlowCard.UnderPinnedNodesIsOutlastedThoughTheRunRewinds`.

**Cost.** A connection that dies in silence for a second time is replaced later.

**Found by** the simulator.
