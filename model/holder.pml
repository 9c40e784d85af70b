/* What one machine does, and what can happen to it. */

#define me machine[m]
#define viewed (me.view / 2)

#ifdef BUG_APPEND_AFTER_RESTART
#define may_append(role) (me.view == opened(viewed) && holds(m, viewed, role))
#else
#define may_append(role) (me.view == opened(viewed) && unbroken(m, viewed, role))
#endif

#if defined(BUG_REPORT_BEFORE_FENCING)
#define may_report (phase != open && me.writing[epoch] == 0)
#elif defined(BUG_REPORT_WITH_WRITES_IN_FLIGHT)
#define may_report (me.view > opened(epoch))
#else
#define may_report (me.view > opened(epoch) && me.writing[epoch] == 0)
#endif

#ifdef BUG_TRUST_A_RESTARTED_HOLDER
#define trusted(role) true
#else
#define trusted(role) unbroken(m, epoch, role)
#endif

#ifdef BUG_ACKNOWLEDGE_ONE_COPY
#define safe_end(e) stream[e].synced[HEAD]
#else
#define safe_end(e) min(stream[e].synced[HEAD], stream[e].synced[BACKUP])
#endif

#define tail (below(segment[epoch + 1].first) & ~below(segment[epoch + 1].copied_from))

hidden byte role, each;

/* A stale plan matters only while it lets the machine append. Skipping the others saves states and loses nothing. */
inline skip_idle_plans() {
  do
  :: me.view < latest_plan && !may_append(HEAD) && !may_append(BACKUP) -> me.view++
  :: else -> break
  od
}

/* Sends whatever it may. Sending at once loses no behaviour, since a message can arrive at any later time. */
inline speak() {
  skip_idle_plans();
  for (role : HEAD .. BACKUP) {
    if
    :: holds(m, epoch, role) && may_report && trusted(role) ->
       trusted_reports[role] = trusted_reports[role] | only(me.durable[epoch])
    :: holds(m, epoch, role) && may_report && !trusted(role) ->
       doubtful_reports[role] = doubtful_reports[role] | only(me.durable[epoch])
    :: else
    fi;
    if
    :: phase == copying && unbroken(m, epoch + 1, role) && (me.durable[epoch] & tail) == tail ->
       copy_confirmed[role] = true
    :: else
    fi
  }
  check_what_was_shown()
}

inline store(e, r) {
  me.durable[e] = me.durable[e] | only(r);
  me.ever_durable[e] = me.ever_durable[e] | only(r)
}

inline announce_durable_end(e) {
  for (role : HEAD .. BACKUP) {
    if
    :: unbroken(m, e, role) -> stream[e].synced[role] = end_of(me.durable[e], e)
    :: else
    fi
  }
}

inline start_write() { me.writing[viewed] = me.writing[viewed] | only(next_round(m, viewed)) }

/* Writes finish in any order. */
inline finish_write(e, r) {
  d_step {
    e <= epoch && contains(me.writing[e], r) ->
    me.writing[e] = me.writing[e] & ~only(r);
    store(e, r);
    announce_durable_end(e);
    speak()
  }
}

/* A record has one value wherever it is, so it does not matter who served it, or how long ago. */
inline copy(r) {
  d_step {
    contains(me.wanted & ~me.durable[epoch], r) && me.view > opened(epoch) ->
    store(epoch, r);
#ifdef BUG_COMMIT_COPIED_RECORDS
    announce_durable_end(epoch);
#endif
    speak()
  }
}

/* Even after the head has been fenced, and even in an epoch long sealed. */
inline advance_commit(e) {
  d_step {
    e <= epoch && unbroken(m, e, HEAD) && stream[e].commit < safe_end(e) ->
    stream[e].commit++;
    reveal(e, stream[e].commit);
    speak()
  }
}

/* It may come back believing any plan. A write that survives is one that finished just before. */
inline restart() {
  me.view = 0;
  me.wanted = 0;
  for (each : 0 .. EPOCHS - 1) {
    me.writing[each] = 0;
    for (role : HEAD .. BACKUP) {
      if
      :: each <= epoch + (phase == copying) && holds(m, each, role) -> segment[each].restarted[role] = true
      :: else
      fi
    }
  }
  speak()
}

/* Any of the records may be gone, which covers old disks and empty ones. */
inline spoil_disk() {
  bad_disks++;
  for (spoiled : 0 .. epoch) {
    select (kept : 0 .. below(ROUNDS));
    me.durable[spoiled] = me.durable[spoiled] & kept
  }
  spoiled = 0;
  kept = 0
}

proctype agent(byte m) {
  byte spoiled, kept;
end:
  do
  :: d_step { me.view < latest_plan -> me.view++; speak() }
#ifdef BUG_BELIEVE_AN_OLDER_PLAN
  :: d_step { me.view > 0 -> me.view-- }
#endif
  :: d_step {
       may_append(HEAD) && next_round(m, viewed) < ROUNDS ->
       written_once = next_round(m, viewed) == stream[viewed].sent;
       assert(written_once);
       stream[viewed].sent++;
       start_write()
     }
  :: d_step { may_append(BACKUP) && next_round(m, viewed) < stream[viewed].sent -> start_write() }
  :: finish_write(0, 0) :: finish_write(0, 1) :: finish_write(0, 2) :: advance_commit(0)
  :: finish_write(1, 0) :: finish_write(1, 1) :: finish_write(1, 2) :: advance_commit(1)
#if EPOCHS > 2
  :: finish_write(2, 0) :: finish_write(2, 1) :: finish_write(2, 2) :: advance_commit(2)
#endif
  :: copy(0) :: copy(1) :: copy(2)
  :: d_step { restart() }
  :: atomic { bad_disks < BAD_DISKS -> spoil_disk(); d_step { restart() } }
  od
}
