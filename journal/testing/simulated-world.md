# The simulated world

The protocols have to meet rare orders of events by the hundred thousand, and each failure has to come back from its seed.
`sim/world/` gives them a loop, a network, a disk and an etcd on one thread. One design was built; these are its reasons.

**It is as weak as the interfaces allow, not as weak as Linux is.** A sync makes only its own write durable, a removed file
can come back after any later power cut, and sectors are 8 to 512 bytes so that small records tear. Code that passes
relies on nothing but the comments in `src/core/`.

**The weather is drawn for each seed, and each kind of trouble is off in half of them.** With resets, spikes and a silent
etcd always on, few runs would get far enough to meet the deeper bugs.

**Chance is our own.** The standard library's distributions are not the same everywhere. A hash over every event, message
and write lets a test show that two runs of a seed are one run.

**A connection has one pending event in each direction**, its next arrival. That keeps order without sequence numbers, and
makes a partition or a paused reader a queue that grows. Sockets and dead processes stay in memory until the world ends,
so that events can hold plain pointers.

Fifty connections echoing 80-byte messages ran at 7.3 million events a second on one core (one run, quiet host).

Not modelled: tasks take no time, and connections do not share bandwidth. So it says nothing about speed.

At d872710, on an EPYC, a seed took 48 to 60 ms of CPU, and a crowded run 95 to 112.
