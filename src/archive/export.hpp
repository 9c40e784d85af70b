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

struct Piece {
  LogId log = 0;
  Series series;
  std::uint64_t index = 0;
  TL_FIELDS(log, series, index)

  Rounds rounds() const { return series.piece(index); }
};

// What the manifest needs to know of a piece.
struct Written {
  std::string frames;
  std::string sums;  // Of an output.
  TL_FIELDS(frames, sums)
  bool operator==(const Written&) const = default;
};

struct ExportPlan {
  RunId run = 0;
  Span asked;
  Round end = 0;
  Checkpoint start;
  FileEntry start_file;
  std::vector<Series> logs;
  TL_FIELDS(run, asked, end, start, start_file, logs)

  // Earliest first, since those are the next to be trimmed.
  std::vector<Piece> pieces() const;
};

// Chooses the rounds, and writes the checkpoint that they start from. They end where the shortest output does, unless
// the span ends sooner. Throws Failure, or BadInput if the run does not have the span.
ExportPlan plan_export(SavedObservation& observation, Files& files, const Span& span, std::size_t piece_bytes);

Written write_piece(SavedObservation& observation, Files& files, const Piece& piece);
// By its files' sizes.
bool has_piece(const Files& files, const Plan& run, const Piece& piece);

// Adds the small files. `written` is in the order of the plan's pieces. It remains to commit the result.
Archive assemble(const SavedObservation& observation, Files& files, const ExportPlan& plan,
                 const std::vector<Written>& written);

}  // namespace tidelock::archive
