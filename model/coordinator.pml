/* Every coordinator at once: src/coordinator/{seal,log_steering}.cpp, under the same names. A swap succeeds only on the
 * plan that it was computed from, so all that sets a zombie apart is its old reports. Each turn decides afresh, and
 * may take any members for absent. A turn that only orders a copy is no step here, since members copy unasked. */

#define report member[i].reported
#define answers contains(present, i)
#define head_knows (contains(present, HEAD) && !member[HEAD].reported.restarted)
#define VETO (N - W + 1)

#if defined(BUG_TRUST_RESTARTED_MEMBERS)
#define old 0
#elif defined(BUG_EXPECT_ONLY_ONE_OLD_DISK)
#define old (1 - decayed)
#elif defined(BUG_LET_ABSENCE_TAKE_THE_LAST_ALLOWANCE)
#define old (FAULTS - absent - decayed)
#elif defined(BUG_COUNT_ABSENCE_AS_A_LOSS)
#define old (max(1, FAULTS - absent) - decayed)
#else
#define old (FAULTS - decayed)
#endif

#define denials(old_disks) (sure + unsure - min(unsure, max(old_disks, wiped)))

#ifdef BUG_HEAR_NO_WITNESSES
#define needed_every_member false
#else
#define needed_every_member \
  (K > 1 && unmarked - min(unmarked_restarted, max(FAULTS, new_disks)) >= VETO)
#endif

#ifdef BUG_TAKE_DECAY_FOR_A_TORN_WRITE
#define written report.sound
#else
#define written (report.sound | report.decayed)
#endif

hidden byte absent, wiped, restarted, reaching, sure, unsure, decayed, readable, unmarked, unmarked_restarted, new_disks;

#define count(total, test) \
  total = 0; \
  for (i : 0 .. N - 1) { total = total + (answers && (test)) }

inline count_members() {
  count(absent, true); absent = N - absent;
  count(restarted, report.restarted);
  count(new_disks, report.wiped)
}

/* Leaves `end` beyond ROUNDS if there is none. */
inline first_vetoed() {
  for (end : mark .. ROUNDS) {
    count(sure, !report.restarted && end >= report.synced_end);
    count(unsure, report.restarted && !contains(written, end));
    count(decayed, contains(report.decayed, end));
    count(wiped, report.wiped && !contains(report.decayed, end));
    count(unmarked, report.witnessed <= end);
    count(unmarked_restarted, report.witnessed <= end && report.restarted);
    if
    :: denials(old) >= VETO || (absent > 0 && needed_every_member && denials(old - 1) >= VETO) -> break
    :: else
    fi
  }
}

/* This only ever helps beyond the fault model. It is here to show that it never makes the seal wait within it. */
#define has_forgotten (mark > 0 && N - absent - restarted < VETO && reaching < K)

inline choose_end() {
  if
  :: head_knows -> mark = committed; end = committed
#ifdef BUG_TRUST_A_RESTARTED_HEAD
  :: contains(present, HEAD) && !head_knows -> end = mark
#endif
  :: else ->
     first_vetoed();
     count(reaching, written >= only(max(mark, 1) - 1));
     end = (has_forgotten -> ROUNDS + 1 : end)
  fi
}

/* One helper, which has rebuilt the shard of any member: one that was absent may have returned since. */
#define helps(who) (helper == (who) + 1)
#define roomy (N - absent + (helper != 0))

/* A mirror's shards are all the same, so there every machine counts. */
#define shards_of(who, has_it) (K == 1 -> (has_it) + helps(who) : (has_it) || helps(who))

#ifdef BUG_COUNT_MACHINES_AND_NOT_SHARDS
#define complete(who, has_it) ((has_it) + helps(who))
#else
#define complete(who, has_it) shards_of(who, has_it)
#endif

#if defined(BUG_SKIP_THE_COPY)
#define ENOUGH 0
#elif defined(BUG_COPY_ONLY_ONTO_LIVE_MACHINES)
#define ENOUGH min(W, roomy)
#else
#define ENOUGH max(K + 1, min(W, roomy))
#endif

/* With no shard to spare, two whole copies are made. The model takes that for done, and checks only the end. */
#define wants_wholes (K > 1 && roomy <= K)

#define last_rounds (below(end) & ~below(mark))

inline spread_and_seal() {
  count_members();
  readable = true;
  for (r : mark .. end - 1) {
    shards = 0;
    for (i : 0 .. N - 1) { shards = shards + shards_of(i, answers && contains(report.sound, r)) }
    readable = readable && shards >= K
  }
  check_the_wait(!readable && absent > 0);
  check_the_loss(!readable && absent == 0);
  shards = 0;
  for (i : 0 .. N - 1) { shards = shards + complete(i, answers && (report.sound & last_rounds) == last_rounds) }
  if
  :: readable && (end == mark || wants_wholes || shards >= ENOUGH) ->
     sealed = true;
     sealed_end = end;
     check_the_copies()
  :: else
  fi
}

inline step_of_coordinator() {
  for (m : 0 .. N - 1) {
    if
    :: member[m].reported.fenced -> present = present | only(m)
    :: skip
    fi
  }
  select (mark : 0 .. committed); /* Whatever its source, a commit mark is some earlier value of `committed`. */
  skip; /* Spin lets no loop touch the edge of a d_step. */
  d_step {
    count_members();
    choose_end();
    check_the_wait(end > ROUNDS)
  }
  if
  :: end <= ROUNDS ->
     select (helper : 0 .. (end > mark -> N : 0));
     skip;
     d_step { spread_and_seal(); skip }
  :: else
  fi
}
