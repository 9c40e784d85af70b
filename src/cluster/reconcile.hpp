// What becomes of a plan when a disk brings another version of it; cluster/versions.hpp compares the two.
//
// The feeds all come from one version, and each output whole from one. Only what operators have ordered is taken from
// both. A version is dropped only if what is left has every round that it must keep. Otherwise it becomes a fork, and
// the run obeys its orders all the same.
#pragma once

#include "cluster/plan_file.hpp"

namespace tidelock {

// Closes the plan's tails and halts its nodes. It stays so until its end is proven; see coordinator/logs/proof.hpp.
void fence(Plan& plan, Sequence at);

// Notes in `plan` that it has taken the place of `older`, which is of another history.
void note_switch(Plan& plan, const Plan& older, Sequence at);

// The file's plan with its machines numbered as in `cluster`, to which those that it lacks are added as unheard.
Plan renumbered(const PlanFile& file, ClusterRecord& cluster);

enum class Relation : std::uint8_t {
  behind,  // The plan has all of that version's input.
  ahead,   // That version has all of the plan's, and knows better.
  forked,  // Each has input that the other lacks.
};
Relation relation_of(const Plan& version, const Plan& plan);

// Whether `one` has opened an epoch of a feed that `other` has not heard of.
bool has_unknown_tail(const Plan& one, const Plan& other);

// For the version of the only disk that a recovery did not hear. Followers have been told where the plan's outputs end,
// so the version is given those, unless it has more input or that disk has later rounds, which may have been saved.
// `seen_ends` says, by log, how far the disk has records of the version's tail.
void keep_ended_outputs(Plan& version, const std::vector<Round>& seen_ends, const Plan& plan);

// For a version from the plan's own past, which has more of some feeds than their seals found. Those are sealed again,
// and the plan is fenced anew, `at`. False, and nothing changes, unless the plan has gone on only with other feeds.
bool extend_feeds(Plan& plan, const Plan& version, Sequence at);

// Takes in a version that has no input beyond the plan's. If that changes a log, the plan is fenced anew, `at`.
void absorb(Plan& plan, Plan other, Sequence at);

// Whether what came of `version` and `other` has all that the first must keep: the rounds that its orders hold, unknown
// to the other, and the output that might never be made again.
bool stands_in_for(const Plan& merged, const Plan& version, const Plan& other);

// The two as one, with the feeds of whichever is ahead. Nothing unless that stands in for both.
std::optional<Plan> joined(const Plan& plan, const Plan& version, Relation relation, Sequence at);
// Of a version that is not from the plan's own past: whether neither is ahead but for outputs and trims.
bool have_same_input(const Plan& version, const Plan& plan);

// They were given to the run, so that gets its pins too. It can only lengthen the run's retention.
void absorb_orders_of_fork(Plan& plan, Plan fork);
// Of a fork with no input of its own. The run's readers may have had its outputs, so the run must get as far.
void owe_outputs_of_fork(Plan& plan, const Plan& fork);
// It has been proven, and has turned out to have no input but the plan's.
void absorb_redundant_fork(Plan& plan, const Plan& fork);

// Notes that the fork has been given up, so that a disk that was away does not bring it back.
void overrule(Plan& plan, const Plan& fork);

// That version as a run of its own, which has ended.
Plan as_fork(Plan version, RunId run);

}  // namespace tidelock
