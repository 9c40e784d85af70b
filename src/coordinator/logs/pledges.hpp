// Gives and withdraws a run's pledge (cluster/pledge.hpp), and says what it allows meanwhile.
//
// Three machines are promised to go on by themselves if they have the input. So the feeds are pledged to stay coded
// only where it takes four shards to read a round, and only while the run is under way: one that has ended
// may need no input to be resumed, and loses no samples while a recovery waits.
#pragma once

#include "coordinator/logs/ensembles.hpp"

namespace tidelock {

// `now_us` is by the clock that dates the epochs.
void steer_pledges(Plan& plan, const RunReports& reports, const Ensembles& ensembles, std::uint64_t now_us);

// Whether the log may have an epoch on those machines.
bool pledge_allows(const Plan& plan, LogId log, const Ensemble& ensemble);

// Whether a seal may take in rounds that the head had not committed. They have no marks, so a recovery must find out
// that the tail was closed.
bool pledge_allows_taking_in(const Plan& plan, const RunReports& reports, LogId log);

// What the feeds wait for, if it is a disk to take note of a withdrawal.
enum class Awaited : std::uint8_t { nothing, fourth_machine, earlier_worker };
Awaited awaited_by_pledge(const Plan& plan, const RunReports& reports);

}  // namespace tidelock
