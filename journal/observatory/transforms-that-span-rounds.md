# Transforms that span rounds

**The problem.** A round made 16 spectra, so the frame decided the channels. Feeds of 4 KB allowed 128, and the commonest re-analysis, finer channels, was refused.

| option | why not, or why |
|---|---|
| A second filter bank on each coarse channel | It aliases and scallops at the coarse channels' edges, unless the first is oversampled, which would change every graph. Not built. |
| One spectrum at a time, as soon as it is whole | The lanes of the kernels are 16 spectra. It would need a second FFT, and engines would get 2 bytes of a channel at a time. Not built. |
| **Sixteen spectra at once, dealt out over the next rounds** | The same kernels and the same links. The result has the bits of a graph with larger frames, which makes an exact test. |

A filter bank takes 2.0, 2.3 and 3.1 µs a round at 128, 4,096 and 32,768 channels, on a busy Zen 5. The work comes in lumps, 0.8 ms every 256 rounds at the most channels, so links on one host are lengthened to a cell or two.
The cells that are still leaving are state: 1 MB at 32,768 channels.

**A zoom** is a finer transform of the whole band, of which only some channels are kept. Mixing down and decimating would be cheaper for a very narrow one, but would be a second filter, with its own edges and its own delay.
The price is a finest channel of 1/262,144 of the band, where a filter bank has 34 MB of scratch.

**The default frame** is still 32 bytes for each channel, up to 4,096 channels. Making it 4 KB would have silently changed how long every existing `--integration` and `--rounds` lasts.

**`recorrelate`** is a replay through a graph that is written for it. Corrections know inputs and channels by number, so each new filter bank is told its old number, and how the old run divided the band.

What went wrong on the way:

- `ms` said that 99.6% of every input was missing at 32,768 channels. The visibilities were right, and the tests looked only at those: the reader still counted 16 spectra to a round.
- A span gave one integration too many if the run had orders. The stages then start from an earlier checkpoint, and so have settled earlier. The label now marks all before the span as idle.
