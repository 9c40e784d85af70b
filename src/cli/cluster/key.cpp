#include <fmt/format.h>

#include "cli/command.hpp"
#include "linux/keys/cluster_key.hpp"
#include "linux/keys/signing_key.hpp"

namespace tidelock::cli {
namespace {

Action define(CLI::App& app) {
  app.require_subcommand(1);
  app.footer(
      "Examples:\n  (umask 077; tidelock key new > key)\n  tidelock key read-only key > astronomers.key\n"
      "  tidelock key public > observatory.pem");
  const CLI::App* fresh = app.add_subcommand("new", "Prints a key for a new cluster");
  auto file = std::make_shared<std::string>();
  CLI::App* reader =
      app.add_subcommand("read-only", "Prints a key that can read and watch, but not feed, submit or stop");
  reader->add_option("FILE", *file, "The cluster's key")->required();
  const CLI::App* signing = app.add_subcommand("signing", "Prints a new key to sign archives with");
  CLI::App* open = app.add_subcommand("public", "Prints what auditors need to check a signature, and cannot sign with");
  open->add_option("FILE", *file, "A signing key (default: this user's own)");
  return [=] {
    if (fresh->parsed()) fmt::print("{}", new_key_file());
    if (reader->parsed()) fmt::print("{}", ClusterKey::load(*file).read_only_file());
    if (signing->parsed()) fmt::print("{}", SigningKey::fresh().pem());
    if (open->parsed()) fmt::print("{}", SigningKey::load(*file).public_pem());
    return 0;
  };
}

const Command kCommand(Group::cluster, "key", "Make a key for a cluster, for its readers, or for archives", define);

}  // namespace
}  // namespace tidelock::cli
