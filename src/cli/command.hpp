// Each command is one file, which registers itself with a namespace-scope Command.
#pragma once

#include <functional>
#include <vector>

#include "cli/command_line.hpp"
#include "core/types.hpp"

namespace tidelock::cli {

// Returns the exit code, or throws BadInput or Failure.
using Action = std::function<int()>;

// For an option that is a round, or a number of them.
inline CLI::Validator is_round() { return CLI::Range(kForever).description(""); }

// The folders beside this file, in the order of their headings in --help. A hidden command is only for Tidelock itself.
enum class Group { observe, graph, cluster, archive, radio, hidden };

struct Command {
  // `define` declares the options, and returns what to do once they are parsed.
  Command(Group group, const char* name, const char* summary, Action (*define)(CLI::App&));
  static std::vector<const Command*>& all();

  Group group;
  const char* name;
  const char* summary;
  Action (*define)(CLI::App&);
};

}  // namespace tidelock::cli
