# One loop, many cores

**The problem.** An agent's loop took half a core for each antenna, so a machine of any size carried two or three. Nearly all of that is work on bytes: the cipher, the kernel's copies, checksums and coding.

**The options.**

1. *A loop for each few logs.* A log's state is read at once by the report, the sources, the witness, the repairer and the throttle, and all of them read one plan that is updated in place. Each would need a copy or a lock, and a feed could still have only one core. Not built.
2. *A thread for each few connections,* as `--socket-threads` had for trunks. It costs 17% more CPU while it is not needed, so it had to be a setting, and it leaves the coding on the loop.
3. **One loop decides, and a crew does its jobs.** A job owns what it touches: half a socket, or buffers that nobody changes. The queue of jobs is the only shared structure. Each job is given away or not by itself, so nothing has to be moved when the load changes.

The loop shares jobs of 32 KB or more while it and its crew together take two thirds of a core (`linux/os/crew`). Relays and clients have the same loop, and so do the same. The simulator shares jobs of any size in half of its seeds, and ends them in any order.

## What it gained

Rounds a second with 16 feeds of 4 KB on one machine of ten, in memory, with every byte checked. Every run is listed.

| 32 cores | 66fdb0d | all else, with the crew switched off | with it |
|---|---|---|---|
| beside compilers, at a load of 150, in turn | 4,355; 3,741; 4,456 | 12,288; 6,486; 9,673 | 8,646; 20,788; 13,973 |
| at a load of 70, before the faster cipher and shared memory | | | 22,260 |
| at a load of 55 | | | 28,494 |

On an idle host, 78aa23fc gave 12,270, 10,945 and 11,677. In turn with it 96c4acb9, which adds the crew, the cipher and shared memory, gave 35,632, 42,151 and 24,023, the last while its own host stole time.
On a crowded host each job waits for a core, and the crew lost one pair of three.

**The roofline.** At 28,494 the head's loop took 0.15 core-seconds for each GB, so it would be full at 100,000 rounds/s, or 80 antennas. Its crew took 2.2, and the nine other machines 2.0 together.
Copies, checksums, coding and the cipher each pass over memory at 0.1 to 0.2 core-seconds a GB. So the limit is now the number of cores, and the network: 16 antennas send 13.5 Gbit/s of shards.

## Traps

- Servers take a request for a flood if their last answer is still queued. A peer can answer before the job that sent it has come back, so a job uncounts its bytes *before* the system call.
- A trunk sends a ring's slots without a copy. Once its connection has gone they may change, and a job must not give them a valid tag. That is the one lock.
- A batch's records were a little more than one answer holds, so nearly every read by the head's own pump joined two batches, with a copy. A batch is now served whole. That was not timed by itself.

**Not tried.** One job that makes a batch's shards and also encrypts and sends them would keep them in one core's cache. The crew's threads share one queue, whichever core last had the bytes.
