// The CLUSTER options: `--dir DIR`, or `--etcd URL[,URL] --key FILE`.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>

#include "cli/common/etcd_options.hpp"
#include "linux/disk/folder.hpp"
#include "linux/keys/cluster_key.hpp"

namespace tidelock::cli {

struct ClusterAccess {
  EtcdAccess etcd;
  ClusterKey key;
};

// Must stay where it is from add_to() until the options are parsed.
struct ClusterOptions {
  std::string dir;
  EtcdAccess etcd;
  std::string key_file;

  void add_to(CLI::App& app) {
    auto* local = app.add_option("--dir", dir, "The folder of a cluster that `run` started here")->type_name("DIR");
    auto* key = app.add_option("--key", key_file, "The cluster's key")->type_name("FILE");
    add_etcd_options(app, etcd)->excludes(local)->needs(key);
  }

  // Whether it names the folder of a cluster that is not running now.
  bool is_stopped() const { return !dir.empty() && !Folder::is_locked(dir); }

  // Throws BadInput.
  ClusterAccess resolve() const {
    if (!etcd.urls.empty()) return {etcd, ClusterKey::load(key_file)};
    if (dir.empty()) throw BadInput("name a cluster, with --dir DIR or with --etcd URL --key FILE");
    const std::filesystem::path folder = dir;
    std::string url;
    if (!(std::ifstream(folder / "etcd.url") >> url)) {
      throw BadInput(dir + " holds no cluster; start one with `tidelock run GRAPH --dir " + dir + "`");
    }
    return {{url}, ClusterKey::load(key_file.empty() ? folder / "key" : std::filesystem::path(key_file))};
  }
};

}  // namespace tidelock::cli
