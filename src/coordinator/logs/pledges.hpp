// Gives and withdraws a run's pledge (cluster/pledge.hpp), and says what it allows meanwhile.
//
// While the feeds are pledged to stay coded, three machines that are suddenly alone cannot log them. So that is pledged
// only in a large cluster, while it takes four shards to read a round, and while the run is under way.
#pragma once

#include "coordinator/logs/ensembles.hpp"

namespace tidelock {

void steer_pledges(Plan& plan, const RunReports& reports, const Ensembles& ensembles);

// Whether the log may have an epoch on those machines.
bool pledge_allows(const Plan& plan, LogId log, const Ensemble& ensemble);

// Whether a seal may take in rounds that the head had not committed. They have no marks, so a recovery must find out
// that the tail was closed.
bool pledge_allows_taking_in(const Plan& plan, const RunReports& reports, LogId log);

// What the feeds wait for, if it is a disk to take note of a withdrawal.
enum class Awaited : std::uint8_t { nothing, fourth_machine, earlier_worker };
Awaited awaited_by_pledge(const Plan& plan, const RunReports& reports);

}  // namespace tidelock
