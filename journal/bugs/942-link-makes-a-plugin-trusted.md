# 942: A cluster that was broken into got its plugin trusted, and run beside the signing key

An output was named by the plugin's SHA-256, and `outputs` was made a link to the exporter's list of trusted code.

**Cause.** [941](941-export-writes-through-links.md) made the output's folder there, and a folder passed for a mark of trust.

**Fix.** That of 941. And only a plain file is such a mark, so one that was planted earlier no longer counts.

**Test.** `tests/system/security/link_does_not_make_export_vouch_for_code.py`, which was seen to fail without the fix.

**Found by** an independent tester, who attacked the fix of 401.
