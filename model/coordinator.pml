/* Every coordinator at once. A swap succeeds only on the plan that it was computed from, so all that sets a zombie
 * apart is its old reports, and each decision here may use any report ever sent in the epoch. */

#define proposal segment[epoch + 1]

/* `reports` must not be empty. */
inline pick_report(reports, report) {
  if
  :: contains(reports, 0) -> report = 0 :: contains(reports, 1) -> report = 1
  :: contains(reports, 2) -> report = 2 :: contains(reports, 3) -> report = 3
  :: contains(reports, 4) -> report = 4 :: contains(reports, 5) -> report = 5
  :: contains(reports, 6) -> report = 6 :: contains(reports, 7) -> report = 7
  fi
}

/* The lesser of two trusted ends is one of them, so picking either covers it. */
inline choose_end() {
  if
  :: trusted_reports[HEAD] != 0 -> pick_report(trusted_reports[HEAD], one)
  :: trusted_reports[BACKUP] != 0 -> pick_report(trusted_reports[BACKUP], one)
  :: doubtful_reports[HEAD] != 0 && doubtful_reports[BACKUP] != 0 ->
     pick_report(doubtful_reports[HEAD], one);
     pick_report(doubtful_reports[BACKUP], other)
  fi;
  proposal.first = end_of(one | other, epoch);
  /* A commit mark is some earlier value of the commit. */
  select (one : segment[epoch].first .. min(stream[epoch].commit, proposal.first));
  proposal.copied_from = one
}

inline enlist(role, who) {
  proposal.holder[role] = who;
  machine[who].wanted = machine[who].wanted | tail
}

inline choose_pair() {
  select (one : 0 .. MACHINES - 1);
  select (other : 1 .. MACHINES - 1);
  enlist(HEAD, one);
  enlist(BACKUP, (one + other) % MACHINES);
  one = 0;
  other = 0
}

inline abandon_proposal() {
  proposal.first = 0;
  proposal.copied_from = 0;
  for (role : HEAD .. BACKUP) {
    proposal.holder[role] = 0;
    proposal.restarted[role] = false;
    copy_confirmed[role] = false
  }
}

inline seal_and_open() {
  reveal(epoch, proposal.first);
  epoch++;
  stream[epoch].sent = segment[epoch].first;
  stream[epoch].commit = segment[epoch].first;
  for (role : HEAD .. BACKUP) {
    stream[epoch].synced[role] = segment[epoch].first;
    trusted_reports[role] = 0;
    doubtful_reports[role] = 0;
    copy_confirmed[role] = false
  }
  for (each : 0 .. MACHINES - 1) { machine[each].wanted = 0 }
}

inline publish(new_phase) {
  phase = new_phase;
  for (m : 0 .. MACHINES - 1) { speak() }
  m = 0
}

#define enough_reports \
  (trusted_reports[HEAD] || trusted_reports[BACKUP] || (doubtful_reports[HEAD] && doubtful_reports[BACKUP]))

#ifdef BUG_SKIP_THE_COPY
#define tail_is_safe true
#else
#define tail_is_safe (tail == 0 || (copy_confirmed[HEAD] && copy_confirmed[BACKUP]))
#endif

proctype coordinator() {
  byte one, other, m;
end:
  do
  :: d_step { phase == open && epoch + 1 < EPOCHS -> publish(sealing) } /* Any suspicion, true or false. */
  :: atomic { phase == sealing && enough_reports -> choose_end(); choose_pair(); d_step { publish(copying) } }
  :: d_step { phase == copying -> abandon_proposal(); publish(sealing) }
  :: d_step { phase == copying && tail_is_safe -> seal_and_open(); publish(open) }
  od
}
