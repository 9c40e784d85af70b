/* The replicated log: appending on a pair, sealing, copying the tail, and going on in the next epoch.
 *
 * Every epoch's client sends other bytes, so a round's value is named by the epoch that it was written in. Messages
 * are facts that stay true once sent: the receiver may act on one at any later time, or never. That covers delay, loss
 * and repetition without queues. Wherever the model is simpler than the code, it allows more.
 *
 * Each BUG_ switch breaks one rule, and CMakeLists.txt names the promise that must then fail. */

#ifndef ROUNDS
#define ROUNDS 2 /* At most 3. */
#endif
#ifndef EPOCHS
#define EPOCHS 2 /* The last one is never sealed. */
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 1
#endif
#define MACHINES 3

/* A set of rounds is a bit mask. */
#define only(r) (1 << (r))
#define below(r) (only(r) - 1)
#define contains(set, r) (((set) & only(r)) != 0)
#define first_gap(set) (!contains(set, 0) -> 0 : (!contains(set, 1) -> 1 : (!contains(set, 2) -> 2 : 3)))
#define end_of(set, e) first_gap((set) | below(segment[e].first))
#define min(a, b) ((a) < (b) -> (a) : (b))

#define HEAD 0
#define BACKUP 1

/* ---- The plan, in etcd ---- */

typedef Segment {
  byte first;          /* Also where the previous segment ends. */
  byte copied_from;    /* The previous segment's rounds from here on were copied to this pair. */
  byte holder[2];
  bool restarted[2];   /* Its incarnation is not the one named here. None repeats, so crashes need no bound. */
}

mtype = { open, sealing, copying };
mtype phase = open;
byte epoch;
Segment segment[EPOCHS]; /* While copying, segment[epoch + 1] is the proposal. */

/* Plans in order, as far as a holder cares. */
#define opened(e) (2 * (e))
#define latest_plan (opened(epoch) + (phase != open))

/* ---- Machines ---- */

typedef Machine {
  byte view;            /* The plan that it believes. */
  byte wanted;          /* What it has been told to copy, perhaps by a plan since abandoned. */
  byte writing[EPOCHS];
  byte durable[EPOCHS];
  byte ever_durable[EPOCHS]; /* For the promises only. */
}
Machine machine[MACHINES];
byte bad_disks;

#define holds(m, e, role) (segment[e].holder[role] == (m))
#define unbroken(m, e, role) (holds(m, e, role) && !segment[e].restarted[role])
#define next_round(m, e) end_of(machine[m].durable[e] | machine[m].writing[e], e)

/* ---- Messages ---- */

typedef Stream {
  byte sent;      /* The head has sent the rounds below this. */
  byte synced[2]; /* Each holder's durable end, counting what was appended and not what was copied. */
  byte commit;
}
Stream stream[EPOCHS];

/* Every report that each holder could have sent so far in this epoch, as a set of sets of rounds. */
byte trusted_reports[2], doubtful_reports[2];
bool copy_confirmed[2]; /* Names the plan that it answers, so it dies with that plan. */

#include "promises.pml"
#include "holder.pml"
#include "coordinator.pml"

init {
  atomic {
    segment[0].holder[BACKUP] = 1;
    run agent(0);
    run agent(1);
    run agent(2);
    run coordinator()
  }
}
