# 4634: `ms --archive` gave a Python stage many BLAS threads

**Symptom.** With OpenBLAS, a stage's dot product had other bits in `ms --archive`, which refused a sound archive.

**Cause.** That program has loaded BLAS through casacore before the stage sets `OPENBLAS_NUM_THREADS`.

**Fix.** An OpenBLAS that is loaded already is told by `openblas_set_num_threads`.

**Test.** None in the repository, whose tests have no OpenBLAS. The case was run by hand with Debian's `libopenblas0-pthread`.

**Found by** a trial.
