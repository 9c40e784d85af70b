# Keeping other users out of a local cluster's etcd

**The problem.** `tidelock run` started its etcd on a loopback port, with no login. Values are signed, so nobody could forge a
plan, but anybody on the host could delete it, and so could any web page, with one POST that needs no preflight. After a
resume the acknowledged rounds were gone. The port was also new at every start, and a client reads it once: when `run`
was restarted between two of its polls, `feed` and `read --follow` called the old port for ever.

**Options.** Only the last was built.

- *etcd's own logins.* They are switched on by a call, so there is a moment without them at the first start, and they do
  not cover the peer port. The port still changes.
- *Client certificates.* They cover both ports, but need an authority, certificates and their expiry in a command that
  should need no set-up. The port still changes, and one that is remembered may be another program's by then.
- *Unix sockets in a folder of mode 0700.* The kernel does the checking, a browser cannot reach them, and the address
  follows from the folder, so it is the same after a restart. One change cures both faults.

**What was awkward.** etcd 3.4 takes a socket's name only in the form `HOST:PORT`, relative to its working directory, so
it is started inside the folder and the sockets are called `client:0` and `peer:0`. A socket's address holds 107 bytes,
so clients open the folder and connect to `/proc/self/fd/N/client:0`; the test uses a path of over 200. `--etcd` splits
at commas, so the URL escapes them.

**A false alarm.** The test that lists etcd's sockets found a third, in the abstract namespace. It does not listen.

**The price.** Another user can no longer use `--dir`, even with a read-only key. Such a reader needs a cluster with an
etcd of its own.
