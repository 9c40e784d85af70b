# Talking to etcd

Agents and clients need little of etcd: a read and a compare-and-swap that go on working when one member fails.
We use the JSON gateway through cpp-httplib, on up to four threads. gRPC would be loaded by every node process, since
they are all one program, for the sake of a few calls a second. It was not tried.

**Retries.** A read goes on to the next member. So does a conditional write, since at most one of two copies can match;
but if the second reports a conflict the cause may be the first, so the caller hears `unknown`. An unconditional write is
never repeated once it may have been heard: a late first copy could undo a newer write.

**A frozen member** gets one second if there are others, and then all calls move on together.

**Compaction.** Whoever writes a revision that is a multiple of 256 compacts all but the last 256. Writers need no state
and no agreement. Compaction covers the whole of an etcd, so do not share one with programs that need long histories.

**A surprise.** etcd ends its error replies with an HTTP trailer, which cpp-httplib 0.11 takes for a broken connection. A
test crashed on that, and showed that each of etcd's own messages would have been reported as "no answer". The status and
body are now taken even when the library reports a failure.

**The private etcd of `run`** has an election timeout of 50 ms, since alone it cannot lose an election. A test that starts
it on an empty folder and makes six calls took 58 and 87 ms in all. Its port is held by a socket that is bound but does not
listen, so nothing else is given it, not even while etcd restarts.
