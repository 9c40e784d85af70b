# Drawing heads to their senders

**The problem.** A digitiser may have a cable to one machine, and then its [receiver](sources.md) cannot be moved. Placement knew nothing of that, so with 64 antennas
nearly every feed entered at the wrong machine, at half the rate.

**Moving the head alone** needs only a seal, but gains nothing: the frames then cross the network from the head to the input node. So the nodes move, and that
costs a rewind. The head reports its writers' hosts, and `coordinator/feeds/senders` gives the input nodes new homes.

**When.** One rewind for each sender would be 512. But in lockstep the graph cannot go on until every feed has its sender, so waiting for the last one is free.
All move a second after that, or after five seconds in which no new sender came. Six simulated senders that come two seconds apart cost one rewind; with a fixed wait of half a second, that test fails.
The heads are sealed in the same plan. Left to follow their nodes, they would have waited until the coordinator had been in office for ten seconds.

**What else moves.** Exchanging whole machines' work would keep the balance exactly, but fails when one machine has two feeds with different senders.
Placing the whole graph afresh would move every output and every receiver for the sake of one late sender. Neither was built. The input takes along the nodes beside it
that get most of their bytes from it, and the rest of the machines concerned is placed afresh (`graph/drawing`).

The correlator for 16 antennas on 19 agents, each posing as a host, with senders on 16 of them in a random order, 0.3 s apart: all heads were in place 1.0 s after the last sender came,
with one rewind. Each filter bank was beside its antenna, no machine had two antennas or two engines, and machines held 6 to 13 shards, against 7 to 13 before.

**Which host.** Comparing a connection's address with the machines' would need 600 names looked up, and fails for a machine with two networks. So both ends
compute a number from the kernel's boot id, the host's name, its network namespace and its first address. The boot id alone may be the same on cloned virtual machines.
Agents of one host all have the same number, so there nothing moves.
