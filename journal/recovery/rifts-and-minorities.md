# Partitions that leave the coordinator in touch

The coordinator called a machine down when it stopped hearing it. Two kinds of partition get past that, and faults that heal after a
few seconds hid both. So one seed in ten with three machines or more now has a fault that lasts until the run is over.

## Two machines that cannot reach each other

Both report, both look healthy, and the graph stops for good: 15 of 5,000 seeds, which was every failure of that mode.

**Noticing.** The relay, the log's head, the fetcher and the courier each know when their peer is silent, but that is four reports,
one from another thread. Instead each agent pings, every 400 ms, the machines that it shares a link, an open log or a checkpoint with. It
counts unanswered pings and not time, so its own pause blames nobody. Only this design was built.

**Acting.** Forwarding through a third machine would keep both at work, but it is a second path for every protocol, and it would run
almost never. Treating one of the two as down uses the failover that runs all the time, and costs one machine. The one set aside is never
the coordinator, and otherwise the one with more rifts, then one that no seal is waiting for, then the one with fewer nodes. Its peer goes on
pinging it, or it would be taken back as soon as its work had moved. A complaint must stand for a second, since it outlives the partition
until the next ping. If more than two machines and more than a third would go, the cause is taken for overload, and none does.

The first version missed a machine whose reports reach the coordinator while nothing comes back (seed 26391). It now complains of the coordinator too.

In the simulator the graph is back on schedule within 3.5 s, and does not rewind again while the rift lasts. Not covered: a mender cut off
from the only other copy of an old segment, which waits for the partition to heal.

The checker later showed a poor choice. A machine came back empty and was cut off from its partner alone; the partner, with the only copy of
a feed, was set aside, and the graph stopped until the heal. So a machine that has rounds to fetch now goes first, other things being
equal. In one run each of `stranded_mender` (seed 993869, on a busy host) that gap fell from 12.3 s to 2.1 s. If the only copy is cut off from most
machines, the graph still waits.

## A client that cannot reach the head

No machine is at fault here, so none can be set aside. The client could ask the coordinator to swap the pair, but two clients on
different sides would swap it for ever. Instead a writer whose head has been silent for 5 s, and is still in the plan, tries the backup in turn,
which passes its messages on unread. That needs no agreement, and no second append path. A reader could already take the count from
`status` and the rounds from the backup.

With five real agents and a firewall rule, one run of each: a `feed` cut off from its head went 5.4 s without an acknowledgement, with no rewind. A worker
that accepted no new connections was set aside after 1.9 s, and a coordinator after 5.2 s. Every byte was right.

## A machine that cannot be dialled

Behind a stateful firewall a machine keeps its connections and accepts no more. Its reports and its answers to pings went on over
old ones, so it looked healthy while the next generation could never be wired to it. If it coordinated, `status` hung too.

**Noticing.** Every tenth ping now goes on a new connection. Doing so every time would be simpler and three seconds quicker, but each
closed connection holds a port for a minute, and a busy machine is slower to shake hands than to echo. For that reason too, an attempt that has been replaced may
still answer. Pings now go both ways, since nobody pinged a log's head but its node's machine, which is usually itself. And the
first three machines ping the coordinator, and any machine that only coordinates, since those may share nothing with anybody.

**Choosing.** With pings both ways, a partition gives two complaints and a firewall one, so a machine that is complained of and does not
complain goes, even if it coordinates, in which case it hands the role on. A machine in several rifts that are a second old now goes before all others. Under the
old order, with "already down" first and the coordinator exempt, its peers would have gone one at a time.

At first the coordinator gave up its role only on two complaints. The hunt found a case in which there is never a second: the other machines
had lost their connections to it, could not make new ones, and saw its pulse. One complaint is now enough, since handing over costs no rewind.

The hunt now has this fault, both passing and lasting. One of its first 10,000 seeds crashed, for an older reason: a head that refused a
resent frame as trimmed, while it was reading the log to compare it, went on to compare the frames that it had dropped.

## A coordinator on the small side

A coordinator that could reach etcd and one other machine kept its role, wrote off the rest, and moved everything onto two machines: with 2 of 7
in the test. Asking for a majority would stop a cluster that really has lost most of its machines, and safety does not need one. So a coordinator
that loses more than half at once stops its pulse and judges nobody for 2.5 s. If the others live, one of them takes over. If not, it goes
on, 2.5 s later than before.

We had expected coordinators to depose each other without end under partitions. The pulse in etcd already prevented that: no seed showed it.
