/* States from which the same things can happen are made into one. None of this is part of the protocol. */

#define rank_of(h) \
  (h.sound | h.decayed << 3 | h.synced_end << 6 | h.fenced << 8 | h.restarted << 9 | h.wiped << 10 | h.witnessed << 11)
#define rank(m) \
  (rank_of(member[m].now) | rank_of(member[m].reported) << 13 | member[m].stale << 26 | member[m].answered << 27 | \
   member[m].attested << 29)

hidden byte held;
#define swap(field) held = member[i].field; member[i].field = member[i + 1].field; member[i + 1].field = held
#define swap_holding(h) \
  swap(h.sound); swap(h.decayed); swap(h.synced_end); swap(h.fenced); swap(h.restarted); swap(h.wiped); \
  swap(h.witnessed)

/* The members after the head are interchangeable. */
inline sort_members() {
  i = 1;
  do
  :: i + 1 >= N -> break
  :: i + 1 < N && rank(i) <= rank(i + 1) -> i++
  :: else -> swap_holding(now); swap_holding(reported); swap(stale); swap(answered); swap(attested); i = max(1, i - 1)
  od
}

/* After the seal, all that is left to ask is how far the head can still acknowledge. */
inline forget_the_disks() {
  faults = FAULTS;
  for (i : 0 .. N - 1) {
    member[i].now.sound = 0;
    member[i].now.decayed = 0;
    member[i].now.wiped = false;
    member[i].now.witnessed = max(member[i].attested, committed);
    member[i].stale = false
  }
}

inline merge_equal_states() {
  if
  :: sealed -> forget_the_disks()
  :: else
  fi;
  for (i : 0 .. N - 1) {
    member[i].answered = (may_acknowledge -> max(member[i].answered, committed) : 0);
    member[i].attested = (may_acknowledge && K > 1 -> max(member[i].attested, committed) : 0)
  }
  send_reports();
  sort_members()
}
