#include <fmt/format.h>

#include "cli/command.hpp"
#include "linux/keys/cluster_key.hpp"

namespace tidelock::cli {
namespace {

Action define(CLI::App& app) {
  app.require_subcommand(1);
  app.footer("Examples:\n  (umask 077; tidelock key new > key)\n  tidelock key read-only key > astronomers.key");
  const CLI::App* fresh = app.add_subcommand("new", "Prints a key for a new cluster");
  auto file = std::make_shared<std::string>();
  app.add_subcommand("read-only", "Prints a key that can read and watch, but not feed, submit or stop")
      ->add_option("FILE", *file, "The cluster's key")
      ->required();
  return [fresh, file] {
    fmt::print("{}", fresh->parsed() ? new_key_file() : ClusterKey::load(*file).read_only_file());
    return 0;
  };
}

const Command kCommand(Group::cluster, "key", "Make a cluster's key, or a read-only key from it", define);

}  // namespace
}  // namespace tidelock::cli
