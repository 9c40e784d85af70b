# The sky is recorded once, and guests follow it

## The problem

Feeds belonged to one run of one graph. A second instrument had to log everything again, which for 512 antennas is 218 TB an hour. To change a correlator's antennas meant a new run, new receivers, and a gap.

## What a guest is

| design | for | against |
|---|---|---|
| Feeds as objects of their own, to which runs subscribe | The cleanest model. | Recovery, forks, retention, pins and archives are all by run. Each would need a second form, and stored runs a migration. |
| A replay with no end | It borrows feeds already. | A replay holds its span against trimming, has no schedule, gives way to live runs, and has no input or retention of its own. Nearly every test for a re-run would need an exception. |
| **An ordinary run, some of whose feeds are borrowed** | Orders, retention, checkpoints, failure and audits work as they are. | Chosen. |

The first two were not built. A recording is likewise an ordinary run, with no outputs.

**One rule joins the two plans:** at each step the coordinator copies the host's schedule, and which rounds its feeds still have, into the guest's plan (`coordinator/runs/guests`).
All the code that judges checkpoints then sees a run that has trimmed that input itself. "Fallen out of the retention" needs no measure of lag: it is a run that must rewind, and has no checkpoint to go to.
Nothing is written to the host's plan, so no guest can hold it.

A grace, in which the host waits for a guest's checkpoint, would have saved guests under a retention of a second or two. It would also have made the host's room depend on its guests, so it was left out.

## Less obvious ways in which a guest could hurt its host

- A slow guest names stragglers, and a machine that is set aside rewinds every run on it. Guests name none.
- A run with `--retain` claims room, and other runs' feeds stop short of the claim. Guests claim none, and stop short themselves.
- A run that is behind slows background work. A guest that is behind reads old rounds, which is background work, so it would have held itself back.
- A run seals a feed to cut off machines that may still be saving its output. A guest leaves the host's feed alone, and its output's end stays in doubt instead.

## Where a guest begins

`--from R` could be the first round of the input, or of the outputs. Nodes at a cut are in different rounds, so with the first, `read --from R` would be refused. We chose the second, as for a replay, and so each is a check of the other's bytes.
The cost is that a guest's own feeds begin a little before `R`. The simulator found what we had missed there: an empty output that ends at `R` passed for evidence that its nodes had run that far, and after a recovery an own feed was declared to have lost rounds that it never had.

A correlator's results leave one integration after their samples. With a time taken as an output's round, a handover would lose the integration that is being summed, and the one that is leaving. So a time means a sample's, and the correlator's code turns it into rounds (`radio/cli/guest.cpp`).

The same wrong guess made a reader refuse a sound guest after a recovery, in 11 of the first 500 seeds. In two more, an audit was refused because the host had trimmed a feed that the guest did not follow.

## What it gave

Single runs, on one host of 32 cores that other work had overloaded. With two of four feeds followed on ten machines at 5,000 rounds/s, input took 1.49 times its size.
The guest was frozen for 3 s and ended 0.01 s after its host, whose longest gap was 0.02 s. A dump wrote 591 MB in 1.2 s, from memory to memory.

## Dumps

VDIF flags whole frames, and a file has one size of frame. A frame for each round would lose the good samples beside a lost packet. An extended header with a mask would be read by nothing else.
So a file is begun again, with shorter frames, when a gap does not fit. The size at least halves each time.

## What is left

An archive begins at round 0 or at a checkpoint, so that of a guest which began later lacks its first stretch. Two versions of a guest were at first not both kept: [bug 1202](../bugs/1202-guest-lost-saved-output-in-a-fork.md).
A head takes a guest's reading for its own graph's, as it does a client's. So a host whose graph is behind its guest may have to read its feed back from the shards.
The simulator does not give a host two histories. It catches all six bugs that are planted for guests, each within the first 60 seeds.

## An output whose machines vanish with an input node

They may only be cut off, and go on reading the feed and saving. An ordinary run seals its feed, which they cannot follow, and so gets a ceiling on what they saved. A guest may not stop its host, so its output counted as catching up until they returned, and the simulator excused that.
A successor ends an epoch just as well, and does not pause. So the host's feed now gets one, and the excuse is gone.

The strict check passed 300 seeds without that fix too. On six machines the vanished ones always hold some of the feed, so it gets a new epoch anyway, after the node has moved. Our first test passed for the same reason.
`AnOutputCatchesUpThoughItsMachinesVanishWithTheInputNode` has 22 machines, and fails without the fix.
