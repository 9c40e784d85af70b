# One loop, many cores

**The problem.** An agent's loop took half a core for each antenna, so a machine of any size carried two or three. Nearly all of that is work on bytes: the cipher, the kernel's copies, checksums and coding.

**The options.**

1. *A loop for each few logs.* A log's state is read at once by the report, the sources, the witness, the repairer and the throttle, and all of them read one plan that is updated in place. Each would need a copy or a lock, and a feed could still have only one core. Not built.
2. *A thread for each few connections,* as `--socket-threads` had for trunks. It costs 17% more CPU while it is not needed, so it had to be a setting, and it leaves the coding on the loop.
3. **One loop decides, and a crew does its jobs.** A job owns what it touches: half a socket, or buffers that nobody changes. The queue of jobs is the only shared structure. Each job is given away or not by itself, so nothing has to be moved when the load changes.

The loop shares jobs of 32 KB or more while it and its crew together take two thirds of a core (`linux/os/crew`). Relays and clients have the same loop, and so do the same. The simulator shares jobs of any size in half of its seeds, and ends them in any order.
