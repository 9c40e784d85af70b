# The whole array

## The question

128 antennas on 150 machines [keep up with a bare program](faults-on-real-machines.md). Does that hold at 512 on 600?
One host has counted that cluster's messages, and the simulator has failed its machines, but neither can carry its 42 GB/s, or draw the slowest of 600 real machines.
So: flat out in turn with the bare program, and then three minutes through a frozen node, a killed one, a lost machine and a lost rack, with an audit.

No more than 500 machines could be had, so it was 428 antennas on 499 of 3 cores, in racks of 20, and one of 8 cores for etcd and the readers. The first attempt collapsed. The second asks whether the causes that it showed were the only ones.
