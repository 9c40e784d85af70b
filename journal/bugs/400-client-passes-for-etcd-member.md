# 400: the readers' certificate was accepted on etcd's peer port

**How it showed.** With etcd set up as in [deploy.md](../../docs/deploy.md), the certificate that every reader gets was let in on port 2380, where no login is asked for and members tell each other what to store.

**Cause.** One authority signed the certificates of members and of clients, and the peer port trusted it.

**Fix.** `deploy/make-certificates` makes a certificate for the peers that is its own authority, and the guide has the peer port trust only that.

**Test.** `tests/system/security/secured_etcd_test.py` starts an etcd with the guide's settings, and knocks with both certificates.

**Cost.** An etcd that was set up earlier needs the new certificate.

**Found by** the review that listed the known bugs at c29404f, as a suspicion.
