# The best rate: Boost's Howard algorithm, checked by Bellman-Ford

`check` reports the slowest cycle of waits, which is a maximum cycle ratio. Boost.Graph has Howard's algorithm for that.
Its tolerance is -0.005, and a negative tolerance looked like a mistake, so the first version passed 1e-6.

A test compares the answer with a plain Bellman-Ford on random graphs. It failed on 2 of 300, and then on 44 of 3,000:
`check` would have promised a rate that the graph cannot hold. We blamed Boost and wrote our own search (repeated
Bellman-Ford, 50 lines), which got all 3,000 right. That blame was a wrong guess. With its own tolerance Boost also got all
3,000 right, and all of 300 larger graphs (rings of 100 to 500 nodes with chords, and the observatory). So our search went
and Boost stayed. Boost stops after 100 iterations whatever happens, so it is right by test and not by proof; the test stays.

`check` does not name a bound for just the limiting link, because in a uniform graph hundreds of links tie for last place.
It searches for the least bound which, given to every link that has less, allows the rate. When no bound does, a feedback
loop is too tight, and it says so: only more delay, which changes the output, or one machine for the loop can help.
