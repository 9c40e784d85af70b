# 4608: A user's stage was told the first band's frequency in every band

**Kind.** Wrong answer, found by a trial.

**How it showed.** A stage that flags a transmitter by its frequency missed it in the upper band.

**Cause.** `frequency` came from `[defaults.params]`, and only filter banks had their own.

**Fix.** A voltage or spectrum stage that declares `frequency` is given its band's. A graph of one band has the same text as before.

**Test.** `next_run_test.cpp`.
