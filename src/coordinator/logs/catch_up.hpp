// An output need not wait for holders that cannot show where its tail ends, since it can be made again. The tail is
// abandoned at the last round known to be saved, and a replay goes on from there on other machines.
//
// Readers may have had later rounds from the old ones, so until the replay is past a ceiling on those, the output's
// end is only a lower bound. Four things give a ceiling, and the least counts: the run's last round; the input that
// had been acknowledged, which no node can outrun by more than its links allow; the
// schedule; and its members, should they return. Members that are out of sight may be saving still, so the schedule
// counts only once they, or some node that they need, have been seen to stop.
//
// An output that follows from a plugin waits instead, as a feed does. If a recovery finds that it may have gone
// further, it stays closed until those disks bring the rounds back, or the operator gives them up.
#pragma once

#include "clock/rest.hpp"
#include "coordinator/facts/progress.hpp"

namespace tidelock {

// Whether some input holds this output back, and so gives it a ceiling.
bool is_fed(const Graph& graph, LogId log);

// Lowers the ceilings of abandoned tails, and forgets those that have been passed. They must be in etcd's plan already:
// only then is a current report sure to have been made after they were abandoned.
void follow_catch_up(Plan& plan, const Graph& graph, const Rest& rest, const RunReports& reports,
                     const Progress& progress, std::optional<Duration> schedule_age, const Plan* host);

// The host's feeds that a guest's abandoned tail may still be reading. Only a new epoch of those gives it a ceiling.
std::vector<LogId> feeds_read_out_of_sight(const Plan& guest, const Graph& graph, const Plan& host,
                                           const ClusterRecord& cluster);

// Whether the run's present schedule or pacing may be all that could give a tail of this output a ceiling.
bool rests_on_schedule(const Plan& plan, const Graph& graph, LogId log);
// Whether such an output has a tail that began under them, and has neither an end nor a ceiling yet.
bool needs_its_schedule(const Plan& plan, const Graph& graph, LogId log);

// After a recovery, the operator has accepted that this epoch of an output ends there. That holds only until a disk
// comes back with more of it.
void note_given_up(LogLayout& log, Epoch epoch, Round end);
// No process was left of this epoch of an output, and those disks were heard. Should they ever have more, they were
// copies, as from a backup.
void note_word_of_disks(LogLayout& log, Epoch epoch, Code code, const EpochEnd& end);
// What those members of an epoch that are up, and have restarted, say that they have of it.
EpochEnd word_of_disks(const Plan& plan, const RunReports& reports, LogId log, Epoch epoch, const Ensemble& ensemble);
// No replay of this output can be trusted, so its abandoned tails go on only with what their disks bring back.
void await_abandoned_disks(LogLayout& log);
// Adds those rounds to the output once two disks have them, or has them made again if it has gone on in another epoch.
void take_back_given_up(Plan& plan, const RunReports& reports, const Progress& progress, LogId log);

// Counts as saved what two disks have of one epoch of an output that is catching up. After a recovery, they are all
// that knows what status has shown.
void recall_saved(const Plan& plan, const RunReports& reports, Progress& progress);

// In another history, or beyond an end that an operator has forced.
bool may_have_had_other_input(const Plan& plan);
// How far a copy of an output is known to be of this version of the run. An epoch that it shares with a fork may have
// gone on there, from input that this one never had.
Round own_end(const Plan& plan, LogId log, const EpochCopy& copy);

}  // namespace tidelock
