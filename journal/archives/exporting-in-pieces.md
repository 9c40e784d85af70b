# Exporting in pieces

**The problem.** One process wrote each feed to one file, at 0.5 GB/s, so an hour of 512 feeds would take about 90 hours, and any failure meant starting again. Every audit first hashed the whole archive.

## The format

| option | against |
|---|---|
| One file for each feed, written at offsets by many machines | It needs a shared file system that is safe for that. A half-written file has its full size. A late writer cannot be fenced. |
| A file for each 256 MiB of a log, renamed into place when it is durable | 1,100 files for each hour of a feed, and as many lists of hashes. |

We took the second. A piece's bytes depend only on the export's plan, so writing one twice is harmless, and that is all the fault tolerance there is. Hashes have three levels (manifest, pieces,
blocks of 1 MiB), so a span reads a line for each piece of the run, and otherwise only itself.

## Who writes

A thread in the agent would have been less code, but a hung file server would then hang the agent. So an agent starts a process for each connection on a lane of its own, and never waits for one to die.
The command deals out pieces, first to machines that hold them, and gets back hashes. It asks nobody who is alive: a piece that is overdue goes to a second worker too.
The same workers, beside the command, take over when no machine can see the folder, so there is one path for the bytes.

`bench/archive.py --rounds 80000`: 8 feeds, 2.6 GB, six agents on one idle host with one disk. Every run is given.

| seconds | before (f7244df) | after (16fd1b1) |
|---|---|---|
| export, by the machines | | 2.84, 1.92, 1.60 |
| export, by 8 workers beside the command | | 1.93, 1.75, 1.70 |
| export, by one process | 5.75 with `--quick`; 7.20, 7.00 without | |
| audit of the whole | 3.67, 3.59, 4.01 | 1.51 to 1.66 in six |
| audit of the last 1,000 rounds, from the checkpoint 20,000 before the end | 2.62, 2.62; 3.97 for `--quick`, which had none | 0.40 to 0.46 in six |
| import | | 2.83 |

On one host the machines can be no faster than workers beside the command, since they share the disk and the cores. **That it scales with the machines is not measured.**

## What went wrong on paper

- **Writing twice is harmless only for logs.** A run's checkpoints and fingerprints are copied as they are found, and which are found depends on which machines are up. The first design kept fingerprints
  as one more series, so an overtaken worker could have replaced a file with other bytes after its hash was noted. Those files now have their hash in their name.
- **Copies of copies.** On a file system that is merely slow, each second copy falls overdue in its turn, until every worker writes the same piece. Patience now doubles with each copy.
- **Choosing the rounds, then pinning them,** loses to trimming whenever the first checkpoint takes longer to fetch than a turn of it. The export pins everything first, and narrows that once it has chosen.

## Import

An archive has only hashes of its outputs, so an import is a replay under the run's own name and stride, whose id comes from the manifest so that it resumes. It costs the observation's processor time,
and in return the run has checkpoints, and its outputs have just been proved. Storing the outputs and writing them straight into logs would be faster, and is not built.
