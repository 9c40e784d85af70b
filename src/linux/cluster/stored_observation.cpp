#include "linux/cluster/saved_observation.hpp"

#include <set>

#include "checkpoint/bundle.hpp"
#include "checkpoint/checkpoint_store.hpp"
#include "checkpoint/stretch_store.hpp"
#include "cluster/plan_file.hpp"
#include "core/checked_file.hpp"
#include "linux/disk/file_io.hpp"
#include "linux/disk/stored_log.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

class StoredObservation final : public archive::SavedObservation {
 public:
  StoredObservation(fs::path dir, const RunChoice& run)
      : dir_(std::move(dir)), plan_(stored_plan(dir_, run)), graph_(load_graph()) {}

  const Plan& plan() const override { return plan_; }
  const Graph& graph() const override { return graph_; }

  Round end(LogId log, Round enough) override {
    if (is_shared(log)) return host().end(log_of_host(log), enough);
    const StoredLog stored(dir_, plan_, log);
    if (stored.end() < enough) stored.check_end_is_known();
    return std::min(stored.end(), enough);
  }

  void read(LogId log, Rounds rounds, const FrameSink& sink) override {
    if (is_shared(log)) return host().read(log_of_host(log), rounds, sink);
    for (const StoredLog stored(dir_, plan_, log); !rounds.empty();) {
      const Frames frames = stored.read(rounds);
      hand_over(frames, sink);
      rounds.first = frames.end();
    }
  }

  std::vector<Round> cuts(PartId /*part*/) override {
    if (stored_.empty()) load_checkpoints();
    std::set<Round> cuts;
    for (const auto& [key, snapshot] : stored_) cuts.insert(snapshot.cut);
    for (const auto& [id, path] : stretch_files()) {
      if (id < kUnfinished) cuts.insert(id * plan_.stride);
    }
    return {cuts.begin(), cuts.end()};
  }

  std::vector<Snapshot> snapshots(Round cut, const std::vector<NodeId>& nodes) override {
    if (stored_.empty() && !is_record_key(cut)) load_checkpoints();
    std::vector<Snapshot> snapshots;
    std::set<NodeId> missing(nodes.begin(), nodes.end());
    for (const NodeId node : nodes) {
      if (const auto found = stored_.find({cut, node}); found != stored_.end() && missing.erase(node) > 0)
        snapshots.push_back(found->second);
    }
    if (!is_record_key(cut) && cut % plan_.stride != 0) return snapshots;
    const auto [first, end] = stretch_files().equal_range(is_record_key(cut) ? stretch_of(cut) : cut / plan_.stride);
    for (auto file = first; file != end && !missing.empty(); ++file) {
      for (const Snapshot& record : open_bundle(plan_.run, read_if_possible(file->second))) {
        if (missing.erase(record.node) > 0) snapshots.push_back(is_record_key(cut) ? record : snapshot_in(record, cut));
      }
    }
    return snapshots;
  }

  Search search(Round cut, const std::vector<NodeId>& nodes) override {
    Search result{snapshots(cut, nodes), {}};
    for (const Machine& machine : plan_.machines) {
      if (result.found.size() < nodes.size() && machine.cores > 0 && entries_of(dir_ / machine.name).empty())
        result.away = machine.name;
    }
    return result;
  }

 private:
  std::unique_ptr<SavedObservation> open_host() override {
    return stored_observation(dir_, {plan_.options.guest->host_name, plan_.options.guest->host});
  }

  Graph load_graph() const {
    for (const Machine& machine : plan_.machines) {
      const Buffer blob = read_if_possible(dir_ / machine.name / graph_path(plan_.run));
      if (sha256(blob.view()) == plan_.graph.sha256) return graph_in(blob);
    }
    throw Failure("no machine's folder in " + dir_.string() + " has the observation's graph");
  }

  void load_checkpoints() {
    for (const Machine& machine : plan_.machines) {
      std::error_code ignored;
      for (const auto& file :
           fs::directory_iterator(dir_ / machine.name / CheckpointStore::folder(plan_.run), ignored)) {
        for (const Snapshot& snapshot : open_bundle(plan_.run, read_if_possible(file.path()))) {
          stored_.try_emplace({snapshot.cut, snapshot.node}, snapshot);
        }
      }
    }
  }

  const std::multimap<StretchId, fs::path>& stretch_files() {
    if (stretch_files_) return *stretch_files_;
    stretch_files_.emplace();
    for (const Machine& machine : plan_.machines) {
      for (const fs::path& path : entries_of(dir_ / machine.name / StretchStore::folder(plan_.run)))
        stretch_files_->emplace(std::strtoull(path.filename().c_str(), nullptr, 10), path);
    }
    return *stretch_files_;
  }

  fs::path dir_;
  Plan plan_;
  Graph graph_;
  std::map<std::pair<Round, NodeId>, Snapshot> stored_;
  std::optional<std::multimap<StretchId, fs::path>> stretch_files_;
};

}  // namespace

std::unique_ptr<archive::SavedObservation> stored_observation(const fs::path& dir, const RunChoice& run) {
  return std::make_unique<StoredObservation>(dir, run);
}

}  // namespace tidelock
