// How two versions of one run's plan stand to each other.
//
// An etcd that has lost its data can let a run go on from an earlier point, and so fork its history. Every epoch has
// an id of its own, so two histories share a round only if they name the same epoch for it. They are never merged:
// either one has all the input of the other, or both are kept, as two runs. Agents and the coordinator judge that by
// these same functions. journal/recovery/histories-are-not-merged.md has the reasons.
#pragma once

#include "cluster/plan.hpp"

namespace tidelock {

// Adds the plan's version to those that it has seen. Old terms are forgotten, but none that the plan still names.
void note_own_version(Plan& plan);

// Whether `one` has input that `other` cannot give. A tail counts as far as its `seen_end`. A guest's outputs count as
// input, where they may come from another history of its host.
bool has_input_beyond(const Plan& one, const Plan& other);
// The same, of one log.
bool has_input_beyond(const Plan& one, const Plan& other, LogId log);

// The round from which `other` would have kept the log, had it known of `one`'s retention. kForever if that would have
// changed nothing.
Round retained_against(const Plan& one, const Plan& other, LogId log);
// The rounds of the log that `one` keeps, and that a pin or a retention of which `other` has not heard asks for. So a
// trim of theirs does not give them up.
RoundSet held_against(const Plan& one, const Plan& other, LogId log);

// When the last epoch that has any input was opened, as operators' orders are numbered. 0 if none has.
std::uint64_t last_fed_at(const Plan& plan);

// The same, as the stamp of the plan that opened it.
Position last_fed_in(const Plan& plan);

// Whether it has rounds of any log, or a pin, that the deletion did not know of.
bool has_anything_beyond(const Plan& version, const Erased& seen);

// Whether it has rounds of a feed for which the deleted run had gone on to take others.
bool contradicts(const Plan& version, const Erased& seen);

// Whether the version has something that the deletion did not know of. That is a tombstone, or its entry in the index.
bool outlives(const Plan& version, const auto& deletion) {
  return has_anything_beyond(version, deletion.leaves_a_fork ? Erased{} : deletion.erased);
}

// Whether the version knows that the plan's history has become a fork. The disks have then moved its files to the fork,
// so the plan, which an old etcd has brought back, must give way. Any disk that still follows it will offer it again.
bool has_forked_off(const Plan& version, const Plan& plan);
// So a tombstone, too, remembers which histories have left its run.
void inherit_rivals(Plan& tombstone, const Plan& from);

// Whether the plan has taken in that version, and can give all of its input. A deletion covers all that its history had
// seen, and is overruled by what another has been fed, has saved or has pinned.
bool covers(const Plan& plan, const Plan& version);

// Whether the log has since ended the epoch that was its tail, short of what a reader was given of that.
bool has_cut_off(const LogLayout& now, const LogLayout& before, Round told);

// Where the last epoch that both have ends in either.
Round last_common_round(const LogLayout& ours, const LogLayout& theirs);
// The same, by feed.
std::vector<Round> common_epochs_end(const Plan& version, const Plan& plan);
// By feed: up to which round anything that was computed under `version` had the plan's input. kForever if all of it.
std::vector<Round> common_input(const Plan& version, const Plan& plan);
// By feed: up to which round a client that has followed `version`, which has no input beyond the plan, can have been
// told of input that is the plan's too. kForever if all of it.
std::vector<Round> common_input_told(const Plan& version, const Plan& plan);

}  // namespace tidelock
