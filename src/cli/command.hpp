// Each command is one file, which registers itself with a namespace-scope Command.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

namespace tidelock::cli {

// Returns the exit code, or throws BadInput or Failure.
using Action = std::function<int()>;

struct Command {
  // `define` declares the options, and returns what to do once they are parsed. No summary hides it from --help.
  Command(const char* name, const char* summary, Action (*define)(CLI::App&));
  static std::vector<const Command*>& all();

  const char* name;
  const char* summary;
  Action (*define)(CLI::App&);
};

}  // namespace tidelock::cli
