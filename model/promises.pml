/* A round counts as acknowledged and read at the first moment that the protocol would let anyone do either. */

#define NOT_SHOWN 0
byte shown[ROUNDS]; /* One more than the epoch whose value was shown. */

/* Scratch, inside one d_step. The promises have names so that a failed assertion says which one broke. */
hidden byte pr, pe, pm, copies;
hidden byte one_value_a_round, on_two_machines, kept_by_the_seal, never_lost, written_once;

inline reveal(e, limit) {
  for (pr : segment[e].first .. limit - 1) {
    one_value_a_round = shown[pr] == NOT_SHOWN || shown[pr] == e + 1;
    assert(one_value_a_round);
    copies = 0;
    for (pm : 0 .. MACHINES - 1) { copies = copies + contains(machine[pm].ever_durable[e], pr) }
    on_two_machines = copies >= 2;
    assert(on_two_machines);
    shown[pr] = e + 1
  }
}

/* Whether the pair of segment `s` has round `r` of epoch `e`. A copy where the plan does not look is no copy. */
#define pair_has(s, e, r) \
  contains(machine[segment[s].holder[HEAD]].durable[e] | machine[segment[s].holder[BACKUP]].durable[e], r)

inline check_what_was_shown() {
  for (pr : 0 .. ROUNDS - 1) {
    if
    :: shown[pr] != NOT_SHOWN ->
       pe = shown[pr] - 1;
       kept_by_the_seal = pe == epoch || pr < segment[pe + 1].first;
       assert(kept_by_the_seal);
#ifdef BUG_FORGET_WHERE_THE_TAIL_WENT
       never_lost = pair_has(pe, pe, pr);
#else
       never_lost = (pe < epoch && pr >= segment[pe + 1].copied_from -> pair_has(pe + 1, pe, pr) : pair_has(pe, pe, pr));
#endif
       assert(never_lost)
    :: else
    fi
  }
  skip /* Spin lets no loop end a d_step. */
}
