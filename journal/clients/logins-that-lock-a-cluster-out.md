# Logins that lock a cluster out

## The problem

etcd hashes a password for 80 ms, and finishes even if the caller has gone. An agent gave up on a member after 1 s, and asked the next. So with more than about 20 agents
for each of etcd's cores, it hashed only for callers who had left. With 50 agents on one core, 1,109 logins had been started after 21 s, and nobody had joined.

## The options

- **Back off.** It only thins the storm: each abandoned login is still wasted, and the right pause depends on the size of the cluster, which an agent that cannot read etcd does not know. Not built.
- **Wait for ever.** A frozen member accepts connections, and would then hold a client for as long.
- **Ask only a member that answers, and then wait.** Built. `GET /version` is free and needs no login. A frozen member fails it within the usual second, and a busy one is slow at it, which
  keeps new logins away until there is time for them. The login itself gets a minute.

The same 50 agents then joined in 6.1 s, with 61 logins.

An agent leaves etcd alone while it hears its coordinator, and etcd lets an idle token lapse after five minutes. So the same storm would have come with every failure of a coordinator, and held its
successor up. A client with a login now reads once a minute. That is tested against a mock member only. It does not help with JWT tokens, which expire whether used or not.

## The cost

A member that answers but has no quorum holds a login for etcd's own timeout, about 7 s, where it used to cost 1 s.
