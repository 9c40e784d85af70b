# Faults on real machines

## The question

[The last runs on real machines](deep-links-on-real-machines.md) kept up flat out, but a lost machine left gaps of seconds. Since then each cell starts from its own newest cut, and one policy decides what a sick machine loses.
One host has no network card, disk or power of a machine's own to take away, and none of the cloud's stumbles. Do the links now hide each fault at 0.7 of a bare program's rate, and what is flat out at each size?
64 antennas on 75 machines show what to mend, and 128 on 150 give the figures.
