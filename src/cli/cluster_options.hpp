// The CLUSTER options: `--dir DIR`, or `--etcd URL[,URL] --key FILE`.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>

#include "linux/cluster_key.hpp"
#include "linux/folder.hpp"

namespace tidelock::cli {

struct ClusterAccess {
  std::vector<std::string> urls;
  ClusterKey key;
};

// Must stay where it is from add_to() until the options are parsed.
struct ClusterOptions {
  std::string dir;
  std::vector<std::string> urls;
  std::string key_file;

  void add_to(CLI::App& app) {
    auto* local = app.add_option("--dir", dir, "The folder of a cluster that `run` started here")->type_name("DIR");
    auto* etcd = app.add_option("--etcd", urls, "The cluster's etcd members")->type_name("URL[,URL]");
    auto* key = app.add_option("--key", key_file, "The cluster's key")->type_name("FILE");
    etcd->delimiter(',')->allow_extra_args(false)->excludes(local)->needs(key);
  }

  // Whether it names the folder of a cluster that is not running now.
  bool is_stopped() const { return !dir.empty() && !Folder::is_locked(dir); }

  // Throws BadInput.
  ClusterAccess resolve() const {
    if (!urls.empty()) return {urls, ClusterKey::load(key_file)};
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
