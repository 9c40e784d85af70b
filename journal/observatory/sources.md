# The cluster starts the receivers

**The problem.** An antenna that is sent from another machine crosses the network once more, on a single pair of machines. On 64 real machines that
halved the rate: 8,900 rounds/s against 17,500. So a receiver belongs on the machine of its feed's head. But heads move, and nobody can follow 512 of them by hand.
Agents did start two kinds of client already, for `--synthetic` and for the attendant, beside the *node*, and with no word in `status` when they failed.

Now all three are sources, and `agent/sources/sources` keeps them beside the *head*. The two old kinds are the commands `tidelock synthesize` and `tidelock attend`.

## Where the command is kept

In the graph it would be part of what a resumption must leave alone, and every audit, replay and import would carry it, with one `if` between it and a shell.
So the file's parser hands it to `submit`, which puts it in the run's options. The encoded graph has no command, and whoever builds the options of a re-run has none to give.
A resumption replaces the options, so a command can be changed in the middle of a night.

## Who reads what a generator prints

The agent does, and appends it as it does an output. It knows its own head's end exactly, and needs no client that polls etcd.
We expected that to save processor time too. It hardly does. These are microseconds for each round of 4 KB, of three agents and the source together,
at 20,000 rounds/s on a busy host, in turn:

| | 1 | 2 | 3 |
|---|---|---|---|
| the agent reads the pipe | 54.9 | 47.8 | 42.4 |
| `… \| tidelock feed` | 53.9 | 49.1 | 46.6 |

Both stay, since they differ in what matters more: the first makes a generator wait for the schedule, and the second never holds up a live stream.

The first round is a placeholder, `{from}`, and not a variable in the environment. With a variable, `cat recording` would be started again after a failure, and
its round 0 would be logged for good as round 10,000. With a placeholder the agent can see that a command was not told, and skips what the log has.

The first version paced a generator by the machine's wall clock, as `--synthetic` does. In 4 of the first 600 seeds of the simulator the run never finished,
because a head's clock had been set back. It now goes by the coordinator's schedule.

## Fencing

A number in the plan would have made each restart of a receiver a write to etcd. It is not needed. A source writes only to a head on its own machine,
so that agent can give it a random token, and its head takes no other. A machine that wakes from a freeze has a head that nobody follows, and a token that the new head has never heard of.
In the simulator, receivers outlive their agents' wishes and go on sending marked frames. With the token ignored, seed 15 logs one.

## The standby

[Two receivers that both write](receiving-packets.md) double what a head takes in, and one of them sends across the network, which is what we set out to avoid.
A standby writes nothing. It asks for the log's end ten times a second, and drops what is below it. Seconds of a multicast stream that were flagged, on five agents of one host:

| the head's machine is | no standby | a standby |
|---|---|---|
| killed | 0.04, 0.51, 0.52 | 0, 0, 0 |
| frozen | 0.53, 0.55, 0.53 | 0, 0, 0 |

In all twelve runs `status` counted exactly the flagged rounds that were in the log.

The standby does not decide where the node goes. After a failure the head goes to the standby, and the node wherever there is room. Then a standby is started
beside the node, and the head follows by a second seal, with no second rewind. A drain needed [more](../bugs/153-draining-a-head-and-its-standby.md).

At first a standby counted as warm after two seconds. That is wrong for one that the packets do not reach, or while the log is more than two seconds behind:
a planned move would then have thrown away the only samples. So `receive` now says when it is warm.

## Killing a command

A shell's children survive it, and the kernel's signal on a parent's death reaches only the shell. In the agent's process group they could not be killed without the agent.
So a shell gets a group of its own, and a watcher that kills the group when a pipe from the agent closes. A plain `tidelock …` needs no shell, and stays in the agent's group.
That missed whatever makes a group of its own, so there is now also [a keeper](../bugs/157-source-outlives-its-agent.md).
