#include "cli/command.hpp"
#include "linux/host/node_main.hpp"

namespace tidelock::cli {
namespace {

Action define(CLI::App& app) {
  app.add_option("name", "The node's name, for `ps` to show");
  return node_main;
}

const Command kCommand(Group::hidden, "node", "", define);

}  // namespace
}  // namespace tidelock::cli
