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
// It stays loaded. Throws BadInput, also if it is not the graph's build, or if the cluster has started this process and
// another user could change the file.
const radio::PacketFormat& load_packet_format(const std::string& path);

// A receiver that the cluster starts is not given the graph. So its command begins with what else it must know: whether
// its feed is of spectra, and the hash of its packet plugin, if this machine has that file.
std::string with_source_settings(const std::string& command, bool is_channelised);
bool is_source_of_spectra();

}  // namespace tidelock::cli
