# 754: an etcd that had lost its data, and so its logins, was taken to be down

**How it showed.** The agents went on acknowledging, and `recover` waited for them in vain.

**Cause.** Whoever had a login sent nothing without a token, and such an etcd gives none.

**Fix.** If etcd says that it has no logins, they warn and go on without, until it asks for one again. It never answers a token that it has yet to reach, so after 3 s of silence they log in anew.

**Test.** `tests/system/recovery/empty_etcd_is_noticed_with_logins.py`, which was seen to fail without the fix.

**Found by** an independent tester of the operator's tools.
