# 3002: An event that reached beyond the retention was never pinned

**Kind.** Loss. It was in no release. Of 3 such events none was pinned, and one got no dump.

**Cause.** The span was cut to what the feeds had, but the coordinator wants it in every log, and outputs are trimmed further. And a burst was pinned only when it closed, so the retention had to cover both its sides.

**Fix.** The span is cut to what every log has, and again if trimming overtakes the request. The same span is tried for 10 s, in case status lags the trimming; that was a guess at one failure on a starved host, and was never seen. A pin cannot grow, so an open burst has one of its own, `opening-…`, which goes once the whole burst is pinned. A dump takes the stretch that has the event's voltages, pinned or not, and is [tried again](3000-a-trigger-skips-what-it-pinned.md) if trimming overtakes it.

**Rejected.** A pin for each event: interference would use up the run's 1,000 in a second. One pin on all that the burst could come to: 20 s by default, for a dump of a tenth of a second.

**Left.** The astronomers' key could not remove the first pin, so it makes none. A later event that reaches further back than the first has that part pinned only when the burst closes.

**Test.** `trigger_retention_test.py`.
