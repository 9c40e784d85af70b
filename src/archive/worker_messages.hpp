// The archive lane. A worker is a process that moves an archive's bytes, so that they need not all pass through the
// command that was typed. An agent starts one for each connection, passes messages on, and kills it when that closes.
#pragma once

#include "archive/export.hpp"
#include "core/wire.hpp"

namespace tidelock::archive {

// The first message to a worker, which answers with a Pulse if it can do it.
struct Job {
  static constexpr std::uint8_t kType = 1;
  enum class Kind : std::uint8_t {
    write,    // Pieces, into the folder. `proof` is a file that shows it to be the one that the command sees.
    scatter,  // Pieces, into this machine's own folder of that name.
    feed,     // The archive's input, into the run. `proof` is the hash of the manifest.
  };
  Kind kind = Kind::write;
  RunId run = 0;
  std::string folder;
  std::string proof;
  MachineId machine = kNoMachine;  // That the worker is on,
  Incarnation to = 0;              // and its agent, which checks that.
  TL_FIELDS(kind, run, folder, proof, machine, to)
};

struct WritePiece {
  static constexpr std::uint8_t kType = 2;
  Piece piece;
  TL_FIELDS(piece)
};

// These from now on, and no others.
struct FeedLogs {
  static constexpr std::uint8_t kType = 3;
  std::vector<LogId> logs;
  TL_FIELDS(logs)
};

inline constexpr Duration kPulsePeriod = 500ms;

struct Pulse {
  static constexpr std::uint8_t kType = 4;
  std::uint8_t nothing = 0;
  TL_FIELDS(nothing)
};

// It is durable.
struct PieceWritten {
  static constexpr std::uint8_t kType = 5;
  Written written;
  TL_FIELDS(written)
};

// A worker's last words.
struct Unable {
  static constexpr std::uint8_t kType = 6;
  std::string reason;
  bool bad_input = false;
  TL_FIELDS(reason, bad_input)
};

}  // namespace tidelock::archive
