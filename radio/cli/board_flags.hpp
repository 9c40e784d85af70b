// What the commands that handle packets need for a board's feed, and for a format that a plugin reads.
#pragma once

#include "cli/command.hpp"
#include "graph/graph.hpp"
#include "radio/packets/packet_format.hpp"
#include "radio/stages/shape.hpp"

namespace tidelock::cli {

// Must stay where it is from add_to() until the options are parsed.
struct BoardFlags {
  std::string shape;
  std::string feed;  // If the command has one.

  void add_to(CLI::App& app);
  radio::Shape resolve(const Graph& graph) const;  // Throws BadInput.
};

// For --format: vdif, spead, or a plugin's file.
CLI::Validator is_packet_format();
// It stays loaded. Throws BadInput.
const radio::PacketFormat& load_packet_format(const std::string& path);

}  // namespace tidelock::cli
