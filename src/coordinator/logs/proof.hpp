// When a run may go on in place after a recovery. Its end is proven when all of these hold:
//
//   1. At most one of the cluster's disks has not been heard. Nothing is acknowledged in an epoch until two of its
//      members have that epoch's plan on disk, so one disk alone can hide no epoch. Together with an old one it can,
//      so it is waited for, or must be forgotten, if any other has restarted.
//   2. Every machine that is up has had its plans taken in.
//   3. The members of each feed's last epoch have shown where it ends; see coordinator/logs/seal.hpp.
//
// `forget` and `seal --accept-loss` let its logs be closed and read to their ends, but a disk that was given up has
// still not been heard, and an end that was guessed has not been shown. A run with no feeds has nothing to prove,
// since all that it saved can be computed again.
#pragma once

#include "coordinator/facts/run_reports.hpp"

namespace tidelock {

// Whether the proof has to wait for disks that are away. Otherwise it takes only a moment, or a seal.
bool awaits_disks(const Plan& plan, const Graph& graph, const ClusterRecord& cluster);

// Once every disk is back, and none has more of a feed whose end was guessed, that end has been shown after all.
void confirm_guesses(Plan& plan, const RunReports& reports);

bool is_end_proven(const Plan& plan, const Graph& graph, const RunReports& reports);

// Whether a run that has ended, and that may never be proven, can compute lost output again all the same. The input
// that it has is sealed, and a disk that comes back can only add to that.
bool may_be_mended(const Plan& plan, const Graph& graph, const RunReports& reports);

}  // namespace tidelock
