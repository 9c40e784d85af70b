# The defaults of a night

A review of the promises listed these as spoiling the science. Only [the leap second](../bugs/1973-leap-second-is-not-in-the-times.md) was an error that the program had the means to avoid.

| | what happens | why it stays |
|---|---|---|
| `--days` is 7 | Later rounds are flagged. `submit`, status and an alert say so beforehand (`expiry_test.py`), and the voltages can be replayed. | 400 days would add only 67 KB to a graph. But a graph has one `--dut1`, which drifts by up to about a millisecond a day. A longer default would turn flags into errors of arcseconds. |
| `--dut1` is 0 | Against 0.9 s, a baseline's UVW was turned by 12 arcseconds. | It is measured, and nothing in the samples or the library gives it. Its size is under 0.9 s, so 0 is the best guess. It moves a calibrator as it does the target. |
| `--start` is 2027-01-01 | Stamped input is refused: "its time … is +5108400 s from that of round 0". Bare frames are believed. | Bare frames carry no time. The present would be as wrong for a recording, and one command would then write another graph each time. |
| Feeds are at `90,0` for the MWA | Software that ignores the FEED table gets other signs for Q and V. | [To swap the products](weights-and-feed-angles.md) would mislead the software that reads it. |
| `--flag-kurtosis` takes out bright pulses | Pulses of 16 spectra, with 0.3, 1, 3 and 6 times one antenna's noise, had 0, 0, 14% and 61% of the beam's next two samples flagged. | A filter bank sees one antenna and one channel, where such a pulse has the very samples of a burst. The flagger is off by default, the values are counted and written as 0, and `recorrelate --flag-kurtosis 0` gave them all back. |
