// How two versions of one run's plan stand to each other.
//
// An etcd that has lost its data can let a run go on from an earlier point, and so fork its history. Every epoch has
// an id of its own, so two histories share a round only if they name the same epoch for it. They are never merged:
// either one has all the input of the other, or both are kept, as two runs. Agents and the coordinator judge that by
// these same functions. journal/histories-are-not-merged.md has the reasons.
#pragma once

#include "cluster/plan.hpp"

namespace tidelock {

// Whether `one` has input that `other` cannot give. A tail counts as far as its `seen_end`.
bool has_input_beyond(const Plan& one, const Plan& other);

// When the last epoch that has any input was opened, as operators' orders are numbered. 0 if none has.
std::uint64_t last_fed_at(const Plan& plan);

// The same, as the stamp of the plan that opened it.
Position last_fed_in(const Plan& plan);

// Whether the version has been fed since the deletion. That is a tombstone, or its entry in the index.
bool outlives(const Plan& version, const auto& deletion) {
  return last_fed_at(version) >= (deletion.leaves_a_fork ? 1 : deletion.submitted_at);
}

// Whether the plan has taken in that version, and can give all of its input. A deletion covers all that was fed before
// it, and is overruled by what another history has been fed since.
bool covers(const Plan& plan, const Plan& version);

// By feed: up to which round the two name the same epochs.
std::vector<Round> common_epochs_end(const Plan& version, const Plan& plan);
// By feed: up to which round anything that was computed under `version` had the plan's input. kForever if all of it.
std::vector<Round> common_input(const Plan& version, const Plan& plan);
// By feed: up to which round a client that has followed `version`, which has no input beyond the plan, can have been
// told of input that is the plan's too. kForever if all of it.
std::vector<Round> common_input_told(const Plan& version, const Plan& plan);

}  // namespace tidelock
