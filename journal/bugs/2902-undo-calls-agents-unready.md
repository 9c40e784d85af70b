# 2902: `pause --undo` called agents unready that had gone on

**Kind.** A wrong message. It had waited for all of them.

**Cause.** An agent hangs up when it sees the new record, which may be before the command hears that etcd has it.

**Fix.** The command reports who was ready when it wrote.

**Test.** `Pausing.AgentsThatHaveGoneOnAreNotCalledUnready`.
