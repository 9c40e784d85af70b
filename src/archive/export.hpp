// Copies an observation into a new archive: its graph, code and inputs, and digests of its outputs.
//
// The bulk is cut into pieces whose bytes depend on nothing but the export's plan. So they can be written by any
// process, in any order, more than once, and on another day.
#pragma once

#include "archive/archive.hpp"
#include "archive/saved_observation.hpp"

namespace tidelock::archive {

struct Span {
  std::optional<Round> from;  // Without it, as early as can be run again.
  Round end = kForever;
  TL_FIELDS(from, end)
  bool operator==(const Span&) const = default;
};

// Of a log, or else what the run recorded of one stretch.
struct Piece {
  std::optional<LogId> log;
  Series series;  // For a stretch, only the archive's rounds.
  std::uint64_t index = 0;
  Round first = 0;
  TL_FIELDS(log, series, index, first)

  Rounds rounds() const { return series.piece(index); }
  std::uint64_t bytes() const { return log ? rounds().count() * series.record_bytes : 0; }
};

// What the manifest needs to know of a piece.
struct Written {
  std::string frames;
  std::string sums;     // Of an output.
  Records records;      // Of a stretch.
  std::string digests;  // Of an output whose blocks have more than one round.
  TL_FIELDS(frames, sums, records, digests)
};

struct ExportPlan {
  RunId run = 0;
  Span asked;
  Round end = 0;
  Records first;  // The checkpoint that it starts from.
  std::vector<Series> logs;
  Round stride = 0;  // Of the run's stretches, if their records are to be copied.
  Plan history;      // The run's plan when the rounds were chosen. Another version of the run has the same id.
  Contents contents = Contents::everything;  // Otherwise `first` is blank, and the other logs have no rounds.
  TL_FIELDS(run, asked, end, first, logs, stride, history, contents)

  const Checkpoint& start() const { return first.checkpoints.at(0); }
  // Earliest first, since those are the next to be trimmed.
  std::vector<Piece> pieces() const;
};

// Chooses the rounds, and writes the checkpoint that they start from. They end where the shortest output does, unless
// the span ends sooner, and start no earlier than `floor`. Throws Failure, or BadInput if the run does not have the
// span.
ExportPlan plan_export(SavedObservation& observation, Files& files, const Span& span, Round floor,
                       std::size_t piece_bytes);

// The same for an archive of only the input, or only the outputs. Each log begins and ends where it does, from `floor`
// on. None may fall short of the span while the run could add to it. Nor may it lack a round that was asked for by
// number, unless that is before `whole_from`.
ExportPlan plan_copy(SavedObservation& observation, Contents contents, const Span& span, Round floor, Round whole_from,
                     std::size_t piece_bytes);

inline bool is_in_copy(Contents contents, bool is_feed) { return is_feed == (contents == Contents::input); }
// From there on the log lacks no round.
Round unbroken_from(const LogLayout& log);
// Of the logs that such a copy has, the one that goes back furthest. Nothing for an archive that is run again.
std::optional<LogId> oldest_log(const Plan& run, Contents contents);

Written write_piece(SavedObservation& observation, Files& files, const Piece& piece);
// Both read every byte back, and compare it with the hashes that were taken when it was written.
bool has_piece(const Files& files, const Plan& run, const Piece& piece, const Written& written);
bool has_records(const Files& files, const Records& records);
// Writes the plan's first checkpoint again. Throws Failure if the observation no longer has it.
void rewrite_start(SavedObservation& observation, Files& files, const ExportPlan& plan);

// Adds the small files. `written` has every piece, by its place among the plan's. It remains to commit the result.
Archive assemble(const SavedObservation& observation, Files& files, const ExportPlan& plan,
                 const std::map<std::size_t, Written>& written);

}  // namespace tidelock::archive
