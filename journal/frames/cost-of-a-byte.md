# What a byte costs on its way to the log

**The problem.** An antenna took 1.4 cores for its data path at 66fdb0d, where the hardware's limit is 0.16. A profile gave 0.21 to receiving packets, 0.12 to the connection from the receiver to the head
on the same host, and 0.10 to the shards' cipher. The disk's part is in [group-commit.md](group-commit.md), and the agent's loop in [one-loop-many-cores.md](one-loop-many-cores.md).

**The method.** Figures are cores for one antenna in real time, from the threads' own CPU times, in a correlator of 2 or 3 inputs whose 5 or 10 agents shared five cores of a Xeon with vector AES.
The host had 2 to 8 runnable threads for each core, and a whole run moves by a tenth from one try to the next. So each change was judged by the threads that it touches. With so few antennas, the agents' fixed costs count heavily.
Of about 50 runs, half fell more than 5% behind their schedule, which overstates all that is paid by the batch. They are left out unless they are marked.

| the change | where it shows | before | after |
|---|---|---|---|
| Intel's cipher | GB/s, on messages of 190 KB; 4 KB; 100 bytes | 3.3; 2.4; 0.2 | 9.7; 8.0; 1.0 |
| packets read in batches, and decoded in vectors | the receiver, with evenly spaced packets of 4 KB; 1 KB | 0.31; 0.52 | 0.12; 0.27 |
| shared memory to the head | the same | 0.12; 0.27 | 0.11; 0.23 |
| | the agents' loops, in runs that were up to 20% off schedule | 0.46, 0.50, 0.50 | 0.38, 0.42, 0.45 |
| packets not joined before they are sent, and batches of 16 ms | the receiver, as above | 0.11; 0.23 | 0.11; 0.21 |
| batches of 16 ms, and not 8 | the disks' threads; the loops | 0.18, 0.21; 0.33, 0.36 | 0.15, 0.15; 0.33, 0.32 |
| the same | a whole machine at 500 rounds/s, one run each | 0.23 | 0.21 |
| all feeds' batches cut together | the same, 7% behind | 0.21 | 0.18 |
| | three antennas in real time | 1.03, 1.04 | 1.06, 1.19 |
| up to 256 KB in a deep link's message, and not 48 | the relay, for 10 inputs at 5,000 rounds/s, up to 8% behind | 0.18, 0.18 | 0.15, 0.13 |
| ISA-L for the checksums of whole frames | GB/s in the cache | 19 | 41 |
| a line of taps at a time in the scalar filter bank | µs a round, with 4; 16 taps | 57; 277 | 32; 51 |

With 2 inputs on 10 machines, in turns, 66fdb0d took 1.76, 1.67 and 1.55 cores in all. With everything but the larger messages it took 1.23, 1.19 and 1.20. **The aim of a third was missed.**

## The cipher

OpenSSL 3.0 does not use the vector AES instructions. Intel's libipsec-mb does, and gives the same bytes, so it is used where the build finds it and the processor has AES and AVX2 (`linux/keys/gcm`).
A test has each library read the other's messages. Loading it adds nothing that could be seen to the program's start.

## The receiver

`digitise` sent in bursts of a millisecond, which hid the real cost: a digitiser's packets come one at a time, and each woke the receiver. While packets flow it now takes its sockets out of epoll, and reads every 4 ms.
Their times come from the kernel's stamps, so the sequencer decides as before. The pause is what the socket's buffer could hold of 25 Gbit/s. We did not go by the stream's rate, since other streams may come to the same socket.
With the kernel's default buffer there is no pause.

Samples of 4 and 8 bits are decoded by sums that the compiler vectorises, and MeerKAT's 10 bits by shuffles. Samples of 1 and 2 bits keep their table, which gives 8 or 4 values at a look.

A first try to measure this inside the correlator showed little: on overloaded cores the scheduler made the old receiver read in batches too.

## Shared memory

| the way | why not |
|---|---|
| a ring and a futex of its own, in place of the connection | It needs its own authentication, and its own ways to notice death, freezing and partitions. |
| a Unix socket, to pass the descriptor | It would work between users. But a name in the abstract space can be taken by anybody, and a path has to be found and cleaned up. |
| no cipher on loopback | Any local user who gets an agent's old port could [take over the connection](../bugs/214-local-user-takes-over.md). |
| **bodies in a sealed memfd, and heads on the usual connection** | A sender of another user than the agent gets the socket. |

The last adds no state to any protocol, so the simulator has nothing new to run (`linux/network/shared_bodies`). One copy remains, into the memory. The writer must keep its frames for the next head, and a connection's
memory is never used again, so that a head that wakes late reads what it was sent.

The first version died of SIGXFSZ under `ulimit -f`, which also limits a memfd.

## Batches

A batch costs each of ten members a message, a wake-up and a sync. We expected twice the period to save 0.15 to 0.2 cores. It saved 0.03 to 0.09: wake-ups fell by a third, but most of the cost is by the byte.
The price is 4 ms more before an acknowledgement on average, and a client that waits for each gets 62 a second. Outputs keep their 8 ms.

Feeds cut their batches at multiples of 16 ms of the wall clock. Multiples of a round would do only for feeds that are in step and at full rate. This gained nothing with three feeds on saturated cores, and a seventh with ten slow ones.

## What did not pay

- **Pooled buffers.** `malloc` and `free` take 0.06. To bound what a pool could gain, we loaded others in their place. With tcmalloc they took 0.03, and page faults 0.02 more. With mimalloc page faults took 0.09, and the whole was worse.
  Turning off glibc's fast bins changed nothing. No pool was built. One block for many packets would also let a few kept packets hold on to many dropped ones.
- **Prefetching the filter bank's next frame,** or its ports too: 0.181 and 0.182 became 0.174 and 0.175, and the untouched engine moved by half as much.
- **A checksum of our own for shards.** At 592 bytes ISA-L does 22 GB/s, and eight lanes of the plain instruction 19. All checksums together take 0.03.

## What is left

By a profile of three antennas: copies in the program 0.12, the sockets between machines 0.15, the cipher 0.08, the disks' system calls 0.11, the kernel's part of receiving 0.04, and the arithmetic 0.25.
The copies and the cipher run at a half to a third of their speed in the cache. No one item is large.

## The kernels on this host

`radio_peers`, three turns, as the stage's time over the library's:

| | AVX-512 VNNI | AVX2 |
|---|---|---|
| an engine of 512 inputs: oneDNN's int8 GEMM, or for AVX2 OpenBLAS's `cherk` | 0.62, 0.67, 0.60 | 0.53, 0.56, 0.54 |
| a filter bank of 128 channels: FFTW's bare transforms | 1.75, 1.83, 1.68 | 2.50, 2.56, 2.72 |
| the same, of 4,096 | 1.16, 1.13, 1.21 | 1.84, 1.79, 1.80 |

The AVX2 engine was to take half of `cherk`'s time. By a count of instructions that is this processor's limit: 16 multiply-adds take it 6 instructions on three ports, and `cherk` 8 on two.
