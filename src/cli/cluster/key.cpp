#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/common/etcd_options.hpp"
#include "linux/etcd/key_change.hpp"
#include "linux/keys/cluster_key.hpp"
#include "linux/keys/signing_key.hpp"

namespace tidelock::cli {
namespace {

struct KeyFiles {
  EtcdAccess etcd;
  std::string from;
  std::string to;
};

void change(const KeyFiles& options) {
  const ClusterKey from = ClusterKey::load(options.from);
  const ClusterKey to = ClusterKey::load(options.to);
  if (!from.may_write() || !to.may_write()) throw BadInput("both must be full keys, and one is read-only");
  if (from.read_only_file() == to.read_only_file()) throw BadInput("the two files have the same key");
  EventLoop loop;
  EtcdStore etcd(loop, options.etcd);
  change_key(loop, etcd, from, to);
  fmt::print("the cluster has the key in {}; give it to every agent, restart them, and `pause --undo`\n", options.to);
}

Action define(CLI::App& app) {
  app.require_subcommand(1);
  app.footer(
      "Examples:\n  (umask 077; tidelock key new > key)\n  tidelock key astronomers key > astronomers.key\n"
      "  tidelock key public > observatory.pem");
  const CLI::App* fresh = app.add_subcommand("new", "Prints a key for a new cluster");
  auto file = std::make_shared<std::string>();
  CLI::App* reader =
      app.add_subcommand("read-only", "Prints a key that can read and watch, but not feed, submit or stop");
  reader->add_option("FILE", *file, "The cluster's key")->required();
  CLI::App* astronomers =
      app.add_subcommand("astronomers", "Prints a key that can read, pin and dump, but neither delete nor run code");
  astronomers->add_option("FILE", *file, "The cluster's key")->required();
  auto files = std::make_shared<KeyFiles>();
  CLI::App* changing = app.add_subcommand("change", "Gives a paused cluster another key");
  add_etcd_options(*changing, files->etcd)->required();
  changing->add_option("--key", files->from, "The key that it has")->required()->type_name("FILE");
  changing->add_option("--to", files->to, "The new one")->required()->type_name("FILE");
  const CLI::App* signing = app.add_subcommand("signing", "Prints a new key to sign archives with");
  CLI::App* open = app.add_subcommand("public", "Prints what auditors need to check a signature, and cannot sign with");
  open->add_option("FILE", *file, "A signing key (default: this user's own)");
  return [=] {
    if (fresh->parsed()) fmt::print("{}", new_key_file());
    if (reader->parsed()) fmt::print("{}", ClusterKey::load(*file).read_only_file());
    if (astronomers->parsed()) fmt::print("{}", ClusterKey::load(*file).file_for(Rights::astronomer));
    if (changing->parsed()) change(*files);
    if (signing->parsed()) fmt::print("{}", SigningKey::fresh().pem());
    if (open->parsed()) fmt::print("{}", SigningKey::load(*file).public_pem());
    return 0;
  };
}

const Command kCommand(Group::cluster, "key", "Make a key for a cluster, for its readers, or for archives", define);

}  // namespace
}  // namespace tidelock::cli
