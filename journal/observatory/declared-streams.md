# A stream is declared, and a jump must last

## The problem

A receiver took the first stream that it heard, and then defended that choice. Each defence had a hole, and each hole got a case: candidates, bursts,
streams passed among logged rounds, rivals proved by comparing samples, a station told from standby to head, and a note of it in the plan.
Six bugs were still open ([786](../bugs/786-capture-is-dropped-after-an-outage.md), [839](../bugs/839-unheard-sender-passes-for-the-antenna.md),
[840](../bugs/840-nine-strays-first-take-the-feed.md), [948](../bugs/948-spead-ahead-is-mixed-in.md), [993](../bugs/993-turned-stream-is-left-out.md),
[998](../bugs/998-resumed-capture-takes-another-address.md)). They come in pairs with the same bytes and opposite right answers: a stranger and a digitiser
with a new address; a second polarisation and a stream that was turned. No guess can be right about both.

## Whose packets

| option | why not, or why |
|---|---|
| Remember the first stream in the plan | It was done for stations. Whoever comes first still wins, and a receiver started by hand has no note. |
| Take a multicast group for a declaration | Two digitisers set to one group are the commonest mistake. |
| Always demand sender, station and address | A digitiser with two paths, or a new address, is lost (831, 838). |
| **Demand the station or the sender** | Chosen. Every receiver of a feed then agrees without a word, so the mender only mends. |

A capture can be looked at before anything is logged, so it needs no declaration if it has one stream. That costs a second reading.
To take a pipe's first stream and stop at a second would have logged the nine strays of 840. So an undeclared pipe is kept in memory, up to a limit.

One guard is left, for a declaration that is too wide. Four packets that contradict those of another origin stop both streams while that lasts.
It prefers no stream, and so has none of the old holes. It cannot see a stranger that fits the declaration and sends only while the antenna is silent.

## Where they go

The times of a capture were used to judge stamps, and had to be mended for clocks set back, for interfaces in turn, and for paths that changed.
Now a capture's clock is a count of its own packets. That keeps one sequencer for both kinds of input. It also tells a false jump from an outage
with no outside clock: after a false jump the stream comes back to where the count says that it should be.

Believing every jump that four packets agree on was rejected: it logs the 12 s of wrong stamps in [952](../bugs/952-capture-believes-stamps-that-jump.md), and loses the true ones after them.
Never believing one is what lost the rest of the night in 786. So a jump is kept aside, and replayed if it lasts. A false jump that outlasts its trial
is logged where its stamps say, unless it is live and ahead of UTC.

A random test of outages, strays and disorder failed 3 of its first 20 seeds, for two causes:

- A jump of just over the allowed jitter had some packets kept aside and others believed, which flagged the first: 31 packets were lost.
  Once part of a jump is aside, all that are ahead at all now follow it.
- Strays are swept when the stream moves, and it does not during a trial. One met its true twin there, and both were flagged. Both now go aside, and the replay judges them.

## Eight groups

One socket can join only 20 groups by default, and must then be bound to no address, which takes the port from every unicast receiver of the host.
So each address has a socket. Read in turn, they would be out of order by a whole pause, and seven eighths of it would be flagged. They are merged by the kernel's times of arrival.

## The standby

It is on if the command has `--listen` and a multicast address. The receiver could have told the cluster instead, which would also cover groups behind a shell variable.
But then neither `check` nor the graph would show it, and the stored record of a source would need a third value.
