# 2512: The next correlator forgets the field, gains and flags

**How it showed.** A guest that was started where another ended went back to the first field, and took a flagged antenna again.

**Fix.** `submit --after RUN`, and a refusal without it. See [orders hold or are refused](../observatory/orders-hold-or-are-refused.md).

**Test.** `radio/tests/system/correlator/next_correlator_inherits_orders.py`
