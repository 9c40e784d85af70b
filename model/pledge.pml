/* Whether a recovery that lacks one disk can know of every epoch that has acknowledged a round; see
 * src/cluster/pledge.hpp. Plans are numbered, and any disk may save the latest or miss it. At the end etcd is lost,
 * one disk is absent, and two have gone back to any earlier plan. */
#define N 5
#define PLANS 5
#ifndef DISKS
#define DISKS 4 /* That must know of a withdrawal. */
#endif

byte version = 0;
byte saved[N];
bool given[PLANS + 1];
bool binding = false;
byte since = 0;
byte opened = 0;       /* The plan that opened the tail, */
bool is_mirror = true; /* which three disks acknowledge, or else four. */
byte written = 0;      /* The plan that opened the last epoch that has acknowledged anything. */
bool mirror_follows;   /* As the tail's successor. */
byte i, count, latest;

inline count_saved(least) {
  count = 0;
  for (i : 0 .. N - 1) { count = count + (saved[i] >= least) }
}

inline next_plan() {
  version++;
  given[version] = given[version - 1]
}

#ifdef BUG_MIRROR_AT_ONCE
#define may_mirror (!given[version])
#else
#define may_mirror (!binding)
#endif
#ifdef BUG_PLEDGE_BESIDE_A_MIRROR
#define may_pledge true
#else
#define may_pledge (!mirror_follows)
#endif

active proctype cluster() {
  bool hides_no_epoch;
  do
  :: atomic { select(i : 0 .. N - 1); saved[i] = version; i = 0 }
  :: d_step { version < PLANS && !given[version] && may_pledge -> next_plan(); given[version] = true; binding = true }
  :: d_step { version < PLANS && given[version] -> next_plan(); given[version] = false; since = version }
  :: d_step { binding && !given[version] -> count_saved(since); binding = count < DISKS; count = 0; i = 0 }
  :: d_step { version < PLANS -> next_plan(); opened = version; is_mirror = false }
  :: d_step { version < PLANS && may_mirror -> mirror_follows = true }
  :: d_step { version < PLANS && mirror_follows -> next_plan(); opened = version; is_mirror = true; mirror_follows = false }
  :: d_step { count_saved(opened); written = (count >= 4 - is_mirror -> opened : written); count = 0; i = 0 }
  :: break
  od;
  /* The disks are alike, so 0 is the absent one, and 1 and 2 are the old ones. */
  atomic {
    count = (saved[1] > saved[2] -> saved[1] : saved[2]);
    select(latest : 0 .. count);
    for (i : 3 .. N - 1) { latest = (saved[i] > latest -> saved[i] : latest) }
    hides_no_epoch = !given[latest] || written <= latest;
    assert(hides_no_epoch)
  }
}
