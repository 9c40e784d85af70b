/* A round is shown at the first moment that the protocol would let anyone be given it, or be told that it is saved:
 * when the head commits it, or when the seal takes it in. */

/* The promises have names so that a failed assertion says which one broke. */
hidden byte kept_by_the_seal, never_lost, outlasts_faults, never_called_lost, seal_goes_on;
#define promise(name, condition) name = (condition); assert(name)

inline check_what_was_shown() {
  if
  :: sealed -> promise(kept_by_the_seal, committed <= sealed_end)
  :: else ->
     for (r : 0 .. committed - 1) {
       shards = 0;
       for (i : 0 .. N - 1) { shards = shards + contains(member[i].now.sound, r) }
       promise(never_lost, shards >= K)
     }
  fi
}

/* A round that the seal takes in is as safe as an acknowledged one if there are the machines for that, and always
 * outlasts one fault. Each fault takes at most one shard. */
inline check_the_copies() {
  for (r : committed .. sealed_end - 1) {
    shards = 0;
    for (i : 0 .. N - 1) { shards = shards + shards_of(i, contains(member[i].now.sound, r)) }
    promise(outlasts_faults, wants_wholes || shards + faults >= max(K + 1, min(W, roomy)))
  }
}

/* Nor is a round sealed in that nobody can read, be it only one that was never acknowledged. */
inline check_the_loss(is_lost) { promise(never_called_lost, !(is_lost)) }

/* The seal waits only if too much has failed. With FAULTS absent, one member that has restarted is too much,
 * since its disk may be old. Rounds that can be read can be copied, so this is all that progress needs.
 * It never waits for as few absent members as the code has copies beyond those that it may lose. */
#define may_wait \
  (!head_knows && absent > W - K - FAULTS && (absent + faults > FAULTS || (absent == FAULTS && restarted > 0)))

inline check_the_wait(waits) { promise(seal_goes_on, !(waits) || may_wait) }
