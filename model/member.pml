/* What one member does, and what can happen to it: src/log/{head,held_log}.cpp and follower.hpp. */

#define me member[m]
#define has_role(who) (!member[who].now.restarted && !member[who].now.fenced)

#ifdef BUG_ACKNOWLEDGE_AFTER_THE_FENCE
#define may_acknowledge (!member[HEAD].now.restarted)
#else
#define may_acknowledge has_role(HEAD)
#endif

#ifdef BUG_ANSWER_AFTER_THE_FENCE
#define may_answer (!me.now.restarted)
#else
#define may_answer has_role(m)
#endif

#ifdef BUG_COUNT_REBUILT_RECORDS
#define may_advance (!me.now.restarted)
#else
#define may_advance has_role(m)
#endif

#ifdef BUG_ACKNOWLEDGE_ONE_SHARD_EARLY
#define QUORUM (W - 1)
#else
#define QUORUM W
#endif

#define among_members(test) \
  (test(0) + test(1) + (N > 2 && test(2 % N)) + (N > 3 && test(3 % N)) + (N > 4 && test(4 % N)))
#define has_answered(who) (member[who].answered > committed)
#define has_attested(who) (member[who].attested > committed)
#define is_past_the_mark(who) (member[who].answered > me.now.witnessed)
#define is_stale(who) member[who].stale

#ifdef BUG_SEEK_NO_WITNESSES
#define is_witnessed true
#else
#define is_witnessed (K == 1 || among_members(has_answered) == N || among_members(has_attested) >= W)
#endif

/* The head asks for a mark only once W have answered for its rounds. */
#define may_witness \
  (K > 1 && has_role(m) && (me.now.witnessed < committed || among_members(is_past_the_mark) >= W))

/* Two rounds of five shards are too many states, unless the W that have a round witness it in one step. */
#define is_other_witness(who) (has_answered(who) && has_role(who))

inline send_reports() {
  for (i : 0 .. N - 1) {
    if
    :: !member[i].stale ->
       member[i].reported.sound = member[i].now.sound;
       member[i].reported.decayed = member[i].now.decayed;
       member[i].reported.synced_end = member[i].now.synced_end;
       member[i].reported.witnessed = member[i].now.witnessed;
       member[i].reported.fenced = member[i].now.fenced;
       member[i].reported.restarted = member[i].now.restarted;
       member[i].reported.wiped = member[i].now.wiped
    :: else
    fi
  }
}

inline store(round) {
  me.now.sound = me.now.sound | only(round);
  me.now.decayed = me.now.decayed & ~only(round);
  me.now.synced_end = (may_advance -> max(me.now.synced_end, round + 1) : me.now.synced_end);
  me.answered = (may_answer -> max(me.answered, round + 1) : me.answered)
}

/* A role belongs to a process, so the next one is fenced from birth. */
inline restart() {
  me.now.restarted = true;
  me.now.fenced = true;
  me.now.synced_end = 0
}

/* After its fence a member may come by any round, in any order. That stands for a write that was on its way, for what
 * a power cut has left of unsynced writes, holes and all, and for a shard rebuilt under any plan. A shard has one value
 * wherever it is, so it does not matter which K it was rebuilt from. */
#define gain(round) round < sent && me.now.fenced && !contains(me.now.sound, round) -> store(round)

#define decay(round) \
  faults < FAULTS && contains(me.now.sound, round) -> \
  faults++; me.now.sound = me.now.sound & ~only(round); me.now.decayed = me.now.decayed | only(round)

inline step_of_member() {
  if
  :: m == HEAD && has_role(HEAD) && sent < ROUNDS -> sent++
  :: m == HEAD && may_acknowledge && among_members(has_answered) >= QUORUM && is_witnessed -> committed++
#ifdef WITNESS_AT_ONCE
  :: among_members(has_attested) == 0 && !has_answered(m) && among_members(is_other_witness) == W ->
     d_step {
       for (i : 0 .. N - 1) {
         if
         :: i != m -> member[i].now.witnessed = committed + 1; member[i].attested = committed + 1
         :: else
         fi
       }
       skip
     }
#else
  :: may_witness -> d_step { me.now.witnessed++; me.attested = me.now.witnessed }
#endif
  :: has_role(m) && me.now.synced_end < sent -> d_step { r = me.now.synced_end; store(r) }
  :: !me.now.fenced -> me.now.fenced = true
#ifdef BUG_BELIEVE_AN_OLDER_PLAN
  :: me.now.fenced && !me.now.restarted -> me.now.fenced = false
#endif
  :: gain(0) :: gain(1) :: gain(2)

  :: !sealed && me.now.fenced && !me.stale && among_members(is_stale) < STALE -> me.stale = true
  :: me.stale -> me.stale = false
  :: !me.now.restarted -> restart()
  :: decay(0) :: decay(1) :: decay(2)
  /* An old disk looks like the right one, and gain() gives it any part of what it had. An empty one has a new id. */
  :: faults < FAULTS -> faults++; restart(); me.now.sound = 0; me.now.decayed = 0; me.now.witnessed = 0;
     if
     :: me.now.wiped = true
     :: skip
     fi
  :: else
  fi
}
