// The CLUSTER options: `--dir DIR`, or `--etcd URL[,URL] --key FILE`; and `--run RUN`.
#pragma once

#include "cli/command_line.hpp"
#include "cli/common/etcd_options.hpp"
#include "linux/cluster/cluster_location.hpp"

namespace tidelock::cli {

// Must stay where it is from add_to() until the options are parsed.
struct ClusterOptions : ClusterLocation {
  void add_to(CLI::App& app) {
    auto* local = app.add_option("--dir", dir, "The folder of a cluster that `run` started here")->type_name("DIR");
    auto* key = app.add_option("--key", key_file, "The cluster's key")->type_name("FILE");
    add_etcd_options(app, etcd)->excludes(local)->needs(key);
    app.add_option("--run", run.name, "Which run (default: the one submitted last)")->type_name("RUN");
  }
};

// The same again, but for the run, for a child process.
inline std::vector<std::string> cluster_arguments(const ClusterLocation& cluster) {
  std::vector<std::string> words{"--dir", cluster.dir};
  if (!cluster.etcd.urls.empty()) words = etcd_arguments(cluster.etcd);
  if (!cluster.key_file.empty()) words.insert(words.end(), {"--key", cluster.key_file});
  return words;
}

}  // namespace tidelock::cli
