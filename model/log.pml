/* One epoch of the quorum log: appending to N members, fencing them, choosing the end, copying, and sealing.
 *
 * One epoch is enough. The next has files of its own and begins where this one is sealed, and one process writes
 * this one in order, so a round can change only by being shown and then falling outside the seal. The model runs on
 * after the seal, since members that have not heard of it do.
 *
 * A message is a fact that its receiver may act on at any later time, or never. That covers delay, loss and repetition
 * without queues. Wherever the model is simpler than the code, it allows more.
 *
 * Each BUG_ switch breaks one rule, and CMakeLists.txt names the promise that must then fail. */

/* Any K shards give a round back, and it is acknowledged once W of the N members have synced theirs. */
#ifndef N
#define K 1
#define W 2
#define N 3
#endif
#ifndef ROUNDS
#define ROUNDS 2 /* At most 3. */
#endif
#ifndef STALE
#define STALE N /* How many members' reports may be out of date at once. */
#endif
/* Disks that turn old or empty, and records that decay. Crashes and absences have no limit. */
#if W - K > 2
#define FAULTS 2
#else
#define FAULTS (W - K)
#endif
#define HEAD 0

/* A set of rounds is a bit mask. */
#define only(r) (1 << (r))
#define below(r) (only(r) - 1)
#define contains(set, r) (((set) & only(r)) != 0)
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* What a member knows of itself: src/log/holding.hpp. */
typedef Holding {
  unsigned sound : 3;
  unsigned decayed : 3;
  unsigned synced_end : 2; /* As of the fence. */
  unsigned witnessed : 2;
  bool fenced;
  bool restarted; /* An incarnation is only ever compared with the one in the plan, so a flag will do. */
  bool wiped      /* The same goes for a disk's id. */
}

typedef Member {
  Holding now;
  Holding reported;
  bool stale;           /* `reported` has stopped following `now`. */
  unsigned answered : 2; /* The greatest end that it has sent to the head, */
  unsigned attested : 2  /* and the greatest mark. */
}
Member member[N];

byte sent;      /* The head has sent the rounds below this, */
byte committed; /* and has acknowledged those below this. */
byte faults;

/* The plan says "sealing" from the start. A member that has not heard so behaves just as if the epoch were open. */
bool sealed;
byte sealed_end;

hidden byte i, r, shards; /* Scratch, inside one d_step. */

#include "member.pml"
#include "coordinator.pml"
#include "promises.pml"
#include "reductions.pml"

/* One process takes everybody's steps, in any order. */
active proctype cluster() {
  byte m, present, mark, end, helper;
  do
  :: atomic {
       if
       :: select (m : 0 .. N - 1); step_of_member()
       :: !sealed -> step_of_coordinator()
       fi;
       d_step {
         check_what_was_shown();
         merge_equal_states();
         m = 0; present = 0; mark = 0; end = 0; helper = 0
       }
     }
  od
}
