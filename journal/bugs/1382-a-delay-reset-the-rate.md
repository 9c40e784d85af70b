# 1382: `correct delay=` reset the rate

**Found by** a tester of the correlator, in the code.

**How it showed.** The guide says that values which an order does not name stay. A delay with no rate set the rate to 0.

**Cause.** One bit of the order stood for both.

**Fix.** Such an order has one more bit, and the rate then counts from the new delay. Orders that are logged already mean what they did, and a run with older stages is not sent the bit, so that its replays agree with it.

**Cost.** A bit of the order's format. A script that counted on the reset must now write `rate=0`. In a run with older stages, a delay still resets the rate.

**Test.** `radio/tests/unit/second_correlation_test.cpp`, and `observation_test.py`, which had expected the reset.
