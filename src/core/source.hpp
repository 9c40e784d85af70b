#pragma once

#include <map>
#include <string>

#include "core/fields.hpp"
#include "core/round_set.hpp"
#include "core/types.hpp"

namespace tidelock {

enum class SourceKind : std::uint8_t {
  command,   // Runs beside the head, and prints frames or sends them. It can wait.
  receiver,  // Keeps a stream that cannot wait on each listed machine, and the head pulls it. See core/streams.hpp.
};

// What the cluster starts to supply a feed. See agent/sources/sources.hpp.
struct Source {
  std::string command;
  bool standby = false;  // Of a receiver: a second machine can hear the same stream, and so is made to listen.
  SourceKind kind = SourceKind::command;
  TL_FIELDS(command, standby, kind)
  TL_EARLIER_FIELDS(command, standby)
  void fill_in() { kind = from_command(command).kind; }
  bool operator==(const Source&) const = default;

  // For a graph file or a stored plan that does not say the kind; nothing else looks into a command. It is a receiver
  // if it runs `tidelock receive` with --listen, and has a standby if it listens to a multicast group.
  static Source from_command(std::string command);
};

using SourcesByFeed = std::map<LogId, Source>;

// What a machine that is listed for a feed does with its stream.
enum class Listing : std::uint8_t {
  listening,  // It runs a receiver.
  closing,    // It runs none, and is listed for the samples that it may still have.
};

}  // namespace tidelock
