# Thin links: count the messages, not the rounds

## The problem

[The corner turn](../observatory/the-corner-turn.md) has a link from every filter bank to every engine: 4,096 links of 64 bytes on 64
machines, and more later. We expected the cost to be in the nodes, for each link in each round. It was not. A node
already looked at its rings once a turn, and the relay already put a pair of machines' links in one message. But it sent
one whenever a node had finished a turn, and another for the credits. In `bench/links.py` on 64 machines the relay took
three times the CPU of both nodes together, in a flat profile of TCP's work for each packet. On real machines a packet
cost about 50 µs at each end whatever its size, and trunks sent 290 messages a second of 8 KB.

## What we built

- **A trunk gathers.** After a message it holds what follows until it has 48 KB, or until one link has a quarter of its
  lead waiting (`delay` for frames, `bound - delay` for credits), or until the relay's beat: 1 ms for each trunk, and at
  most 20. The quarter means that gathering alone can never stop a graph, so the timer is only for the last few frames.
  A ring carries the count at which the relay wants to be woken, so until then a node makes no system call for it.
  Frames of 4 KB or more are not held: one turn's worth fills a message.
- **Frames are packed.** A slot was a multiple of 64 bytes, on the wire too, so a frame of 68 took 128. The price is that a
  frame is now aligned only as its size allows.
- **A step may be several rounds,** if the stage sets `most_rounds`. That is one more field in `Step`, and no second virtual
  function, so other stages do not change. A step ends at a cut, and where a ring wraps. After a process has died, the
  next takes the rounds near that place one by one, or a stage that crashes would do so in a new "round" every time and
  be restarted for ever.

## Measured

On one host of 32 cores **with a load of 150 to 260**, so trust the packets and the CPU time, and no rate. Old and new ran
in turn, with bound 4,096. Figures are for one machine and one round.

| | | packets | relay, µs | source, µs | sink, µs |
|---|---|---|---|---|---|
| 64 x 64 of 64 bytes, 64 machines, 8,000 rounds/s | before | 1.11; 1.15 | 16.9; 18.1 | 2.3; 2.5 | 2.8; 3.0 |
| | after | 0.34; 0.36 | 8.7; 10.3 | 1.6; 1.5 | 2.7; 2.7 |
| 16 x 16 of 256 bytes, 16 machines, 20,000 rounds/s | before | 0.31 | 7.5 | 0.9 | 1.0 |
| | after | 0.10 | 5.5 | 1.1 | 1.5 |

On 16 real machines, with bound 2,048, a trunk's messages went from 8 KB to 34 KB. A graph of 32,580 links of 8 bytes on
16 machines held 2,000 rounds/s. Its nodes took 30 to 40 ns for each link in each round, at 8 rounds a turn, and each
agent's loop 7% of a core, a good part of it to report every link 40 times a second. Sending only some links in each report
would cut that, but the coordinator relies on every report being whole, so we left it.

Gathering costs a little where the round trip is the limit. In `clocks_bench awkward`, with frames of 4 bytes and round
trips of 5 and 10 ms, elastic clocks went from 9,045 to 8,567 rounds/s and from 5,138 to 4,797. The other graphs' rates
there, and `drift`'s, moved by less than 1%.

## Wrong guesses

- **A short beat.** With 200 µs for each trunk and at most 4 ms, the relay on 16 machines took *more* than before, 11.5 µs a
  round against 8.5, and woke twice as often. Clocks tick every 4 ms anyway, and the beat only scattered the credits. On 64
  machines it gained nothing. Only deep links and a long beat help.
- **Nodes that wait for a batch.** We feared that an engine would take a turn for each of its 64 trunks' messages, and had
  nodes with many links wait for a quarter of their lead. In the simulator, with 18 machines, a sink took 2,453 turns with
  no gathering, 1,041 with the nodes' alone, 905 with the trunks' alone, and 874 with both. On the host it saved no CPU. We took it out.

## Several cores for the bytes

With frames of 64 KB the relay's cost is checksums and the kernel's copies: 129 and 142 µs for 192 KB each way, so one
core carries about 11 Gbit/s each way. The real machines have 2 to 4, and their relay takes a tenth of a core. For faster
networks, `agent --socket-threads N` gives each connection to one of N threads, as was already done for readers. The rings and
credits stay on the relay's thread, so the protocol and the simulator are unchanged. Relays with trunks of their own
would each have needed a bell, and callers sorted among them.

| 4 machines, for one round | relay, µs | 3 socket threads together, µs | rounds/s, at a load of 470 |
|---|---|---|---|
| none | 142; 129 | | 2,802; 3,149 |
| `--socket-threads 3` | 31; 32 | 124; 130 | 3,791; 3,757 |

The busiest thread has a third of the work, for 17% more in all and an extra wake-up each way, so it is off unless asked
for. On so busy a host more threads also get more of the cores, and the rates prove little. One pair of machines still has
one thread. Receiving straight into the rings could save at most those 31 µs, and would put bytes in a ring before their
checksum was known, so we did not try it.
