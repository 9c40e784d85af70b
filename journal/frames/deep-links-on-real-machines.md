# Deep links and confined recovery on real machines

## The question

One host cannot say what a packet costs on cloud machines, or how often they stumble. With [quiet, deep links](quiet-deep-links.md) and [confined recovery](../recovery/confined-recovery.md),
what share of a bare program's rate do 128 antennas reach on 150 machines, do they hold 0.7 of it, and what limits them next? 150 is the size at which 66fdb0d failed.
