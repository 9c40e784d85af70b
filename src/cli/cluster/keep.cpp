#include "cli/command.hpp"
#include "linux/host/source_keeper.hpp"

namespace tidelock::cli {
namespace {

Action define(CLI::App& app) {
  const auto command = std::make_shared<std::string>();
  app.add_option("command", *command, "A source's, for the shell")->required();
  return [command] { return keep_source(*command); };
}

const Command kCommand(Group::hidden, "keep", "", define);

}  // namespace
}  // namespace tidelock::cli
