# A board is one feed, and a solution is part of the graph

## The problem

A feed was one input in one band. So a board of 16 inputs was read in full by 16 receivers, or 32 with standbys, and 24 coarse channels took 48 runs and as many Measurement Sets.
Only VDIF and MeerKAT's SPEAD could be read at all. A solution for gains and delays could be given only to `operate`, half a second into a run.

## Where a stream is divided

| option | why not |
|---|---|
| One receiver writes a ring for each lane, and each lane is a feed. | The service, the list of listeners, the collector and the drain all know one stream as one feed. 12,288 feeds, for 512 inputs in 24 bands, are also twenty times what the coordinator has run. Not built. |
| The receiver assembles whole rounds, as it does SPEAD's heaps. | It has to decide when a round's missing packet is lost, which is a second sequencer, with strays, jumps and two paths again. Not built. |
| **Chosen:** the stream is one feed, and a `split` stage divides it. | A board passes through one machine, and is copied once more. |

The runtime did not change. The feed is laid out in blocks as long as a packet, so a packet is one span of the feed, and the sequencer orders it as it does any other.
A packet of another shape is cut into spans, which is slower but right. Had the feed been laid out by lane, a packet of 16 inputs would have been 16 spans; by sample, one of a single input would have been thousands.

The receivers that the cluster keeps never see the graph. A placeholder for the shape could be forgotten, and VDIF would then be taken for one input at the wrong rate. So `correlator` puts the shape in the command's environment itself.

## What it costs

`radio/bench/boards.py`, 262 MB in packets of 8 KiB, CPU seconds of `unpack`, three turns on a busy host. It reads a capture, so the kernel's share of a live packet, which is the same for all, is left out.

| stream | first build | now, on a busier host |
|---|---|---|
| one input, VDIF | 0.40, 0.43, 0.45 | 0.52, 0.60, 0.65 |
| 64 lanes, VDIF, a thread for each | 0.40, 0.49, 0.49 | 0.58, 0.58, 0.64 |
| 64 lanes, VDIF, 16 threads of 4 channels | 1.31, 1.41, 1.42 | 0.78, 0.79, 0.81 |
| 64 lanes, the example plugin, one input in a packet | 0.45, 0.46, 0.49 | 0.60, 0.60, 0.64 |
| 64 lanes, the example plugin, 16 inputs in a packet | 0.47, 0.48, 0.49 | 0.63, 0.63, 0.64 |

VDIF's channels were picked out a value at a time, through a table. Samples of whole bytes are now gathered first, and then take the path of a single channel.

`radio_bench` gives `split` 6.6 to 7.1 µs for 64 lanes of 4 KB in blocks of 256 samples, 37 µs in blocks of 16, and 555 µs in blocks of one, where it calls `memmove` for each sample. That last is twice what those lanes' filter banks take.
A filter bank takes 4.5 µs for 4 KB of spectra that were made already, and 2.5 µs to make them itself with AVX-512: the first has only the compiler's SSE2. Neither has been worked on.

**Not solved.** Each lane has a filter bank, and so a process: 12,507 nodes for 512 inputs in 24 bands. That graph is written in 2.4 s and checks, but has not been run. One node for all of a board's lanes would end both that and the copy.

## The Measurement Set

Rows go by baseline and then by band, and not the other way, as is usual. The values then lie in memory as one row of all channels would, so Python and the set share one conversion. WSClean and casacore read it; CASA has not been tried.

## Orders from the first round

| option | why not |
|---|---|
| Log them at the head of the control feed. | It carries one a round, a run may have no such feed, and a second correlation cannot write to it. |
| Hand them over as a replay's earlier orders are. | Those lie outside the graph's text, so every reader of an archive would have to carry them too. |
| Multiply them onto what the night had. | That suits a solver, but the same line would mean one thing to `operate` and another here, and what `orders` prints could not be given back. |
| **Chosen:** they become the filter banks' parameters. | `submit` and `replay` must write the graph's text anew, which loses its comments, and cannot enlarge the rings. |

A wrong guess: that the parameters were enough. The night's own orders still arrive on the control feed, and would replace the solution half a second in. So `recorrelate` marks the fields that it sets as fixed.
To pass over all the night's orders would also bring back an antenna that had been flagged, so a gain of 0 still counts.
