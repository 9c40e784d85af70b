# 2546: `dump` refused channels of 195.3125, 390.625 and 781.25 kHz

**Cause.** A second of VDIF is whole frames, and a frame is whole words of 8 bytes. Those rates have 390,625, 781,250 and 1,562,500 bytes in a second, so no VDIF file of one channel can have them.

**Fix.** Such a dump is written as PSRDADA, which is a header of text before the feed's own bytes. It has not been tried with dspsr or baseband.

**Test.** `radio/tests/system/vdif/dump_takes_any_rate_and_states_it.py`.
