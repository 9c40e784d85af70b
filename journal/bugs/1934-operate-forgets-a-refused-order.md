# 1934: `operate` exits 0 though it refused an order

**How it showed.** Standard input has `missing ant1` and a mistyped scan. The scan is refused on standard error. When the run is stopped, `operate` exits 0. With no antenna missing, it exits 2.

**Promise.** C27: `operate` exits 0 only once every order is logged.

**Cause.** `operate` heeds `mistaken` only if the console is `done`, which it is not while an antenna is missing.

**Fix.** It exits 2 whenever it has refused an order.

**Test.** `radio/tests/system/attendant/refused_order_counts_when_the_run_ends.py`

**Found by** a tester of the clients and connectors.
