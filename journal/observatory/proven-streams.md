# Frame numbers prove a rate, and a stream keeps to its hosts

## The rate

`VdifRateCheck` judged a rate by the lengths of seconds, their widest gaps, the pauses after them and the times that they took. Each fix of one twin broke the other
([1926](../bugs/1926-wrong-rate-passes-for-good.md), [2064](../bugs/2064-recording-without-each-seconds-end-is-refused.md)), and since packets were logged as they came, a change of rate cost two seconds of wrong answers ([1960](../bugs/1960-first-seconds-of-a-new-rate-are-logged.md)).

`RateProof` uses the numbers alone, and frames wait for its verdict in the order in which they came. Both the converter and the quarantine are therefore plain delays, and all after them sees what it saw before.
The sequencer's clock is held back to the oldest packet that waits, or it would give up a gap whose packet lies in the queue.

The question was what to do with seconds that end early. The chances below are worked out, for independent loss of one packet in a hundred, and a night of 40,000 s on 1,024 streams.

| rule | true seconds refused | wrong answers |
|---|---|---|
| A second needs both its neighbours exact. | Two short ones in a row come once in 10,000 s: 4,000 times a night. | One odd second between exact ones. |
| Three in a row that end at the same number are refused. | Once in a million seconds: 40 times a night. | Two. |
| **Chosen:** any later exact second proves them, within 8 s. Two that agree are refused at once only if they count on, or lack more than 8 frames or a tenth. | Eight in a row: never. With one packet in five lost, about once in 400,000 s. | A rate that falls by a few frames and is back within 8 s, or by any amount for one second. |

Loss can make a second of a slightly higher rate look exact, but never one of a lower. So after a refusal it takes three exact seconds to be believed again.

A stream that ends, or is silent for 0.5 s, shows no end of its last second. To refuse that would lose up to a second at every outage, so it is taken, unless an earlier second speaks against the rate. The evidence is kept, so a sender of bursts at a wrong rate is refused from its second burst on.

**Cost.** A second of latency and of memory for a stream whose headers state no rate. `digitise` now writes EDV 3, so rehearsals have neither. A stated rate is still held against the numbers, with a tenth of slack, since headers can be wrong too.
A recording's frames are copied once more: `tidelock vdif` took 0.63, 0.50 and 0.59 s of CPU for 400 MB, in turn with 0.56, 0.41 and 0.40 s before, on a busy host.

## The coding

Read with the wrong sign bit, noise has most of its values in the outer half of the range. So has clipped noise, but in the outermost codes, which are therefore not counted. A pure tone has at most twice as many outside as inside, so the limit is 2.5 times.
That sees 8 bits up to an rms of about 58.
With 2 bits the wrong coding swaps the inner and the outer codes, so it looks just like a high gain. Both are refused once over 55% of 4,000 values are outer: the usual level gives 32%, or 68% read wrongly, and uniform test patterns give 50%, six sigmas away.

The MWA's sample recording, which is in two's complement, is refused at its fourth frame, and gives the same bytes as before with the option.

With 1 bit the two codings give the same statistics, so both are refused until the user names one. The same rule for 2 bits would refuse nearly all real VLBI data, to catch a recorder that is both against the standard and a third too loud. That case remains.

A muted digitiser shows neither coding, so the check goes on until it has seen noise. After that it stops, so no signal later in the night can have a stream refused.

## Whose packets

`--station` alone took any host. A stranger in the antenna's silence was logged as the antenna, and one beside it had both flagged.

| rule | why not |
|---|---|
| Keep to the first packet's host. | A stray, or a host with a wrong clock, would bar the antenna. Of two that are both sending, the first would be a guess. |
| Keep to the hosts of the first half second that the feed can use and nothing contradicts, and add those that bring the same datagrams. | It was built, to keep the documented commands working. A stranger that was alone at the start was logged, and then kept the antenna out, which was worse than before. |
| Let the cluster remember the run's first sender. | The first is still a guess, and [a new address](../bugs/838-new-address-is-refused.md) then ends the night. |
| Demand `--sender` only of a real array's receivers. | A graph of one's own can be as real, and the guess would stay in the code. |
| **Chosen:** demand `--sender`, wherever the packets cannot be read twice. | It breaks every live command that had only `--station`. |

On loopback only this host can send, so rehearsals need nothing. A stored run's receivers must not refuse, since that would lose the sky at an upgrade. So for those that the cluster keeps, the demand is made when a run is started or resumed, since no receiver runs then.
A capture with only `--station` used to count two hosts as two paths; it now refuses them by name.

## What was not done

Recordings and packets share the proof, the coding check and the decoder, but `VdifConverter` and `Sequencer` still each put frames in order. The converter counts in frames, so that a resend gives the same bytes; the sequencer counts in time.

## A cost that was not foreseen

Live VDIF that states no rate now reaches its log once a second. `coordinator/runs/rerun_pace` takes the wait between two bursts for a queue, so an audit beside such a run keeps to its least pace.
`radio/tests/system/packets/audit_of_an_interrupted_night_deletes_none_of_it.py` took 211 s, against 48 s before the proof, and 46 s with `--trust-rate`; one run each, on a busy host.
To excuse a pause would also excuse those that the audit itself causes, and a filter over the last second would answer a second late.
So a delay that usually swings by over 0.2 s is held against its usual troughs, which a standing queue raises, and its usual peaks, which a new one passes within a second. Any other is judged as before, since the live run comes first.
