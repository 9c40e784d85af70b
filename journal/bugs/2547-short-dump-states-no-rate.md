# 2547: A short dump stated no sample rate

**How it showed.** A reader finds the rate from a whole second of frames, which the dump of a burst does not have.

**Fix.** `dump` prints it. EDV 1 and 3 can state only whole kilohertz, and their words are those that mark a dump's codes as verbatim.

**Test.** `radio/tests/system/vdif/dump_takes_any_rate_and_states_it.py`.
