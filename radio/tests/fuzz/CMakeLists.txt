add_fuzzers(tidelock_radio)
