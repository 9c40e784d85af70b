# 4505: Packets at an oversampled rate were refused

**Symptom.** With a sample every 1,080 ns, every packet was `malformed`, though a whole number of samples lay before round 0.

**Cause.** No double is that rate, and its product with the seconds was compared with a whole number.

**Fix.** The rate is taken for the fraction with the least denominator, up to 4,096, that rounds to it. A tolerance was the first idea, but for a count from 1970 it would have to be a fifth of a sample.

**Test.** `radio/tests/unit/boards_test.cpp`, `FindTheirPlaceThoughNoDoubleIsTheirRate`.

**Found by** a trial.
