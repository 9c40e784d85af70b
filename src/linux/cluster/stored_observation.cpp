#include "linux/cluster/saved_observation.hpp"

#include <set>

#include "checkpoint/bundle.hpp"
#include "checkpoint/shelf.hpp"
#include "core/checked_file.hpp"
#include "linux/disk/file_io.hpp"
#include "linux/disk/stored_log.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

class StoredObservation final : public archive::SavedObservation {
 public:
  explicit StoredObservation(fs::path dir) : dir_(std::move(dir)), plan_(stored_plan(dir_)), graph_(load_graph()) {}

  const Plan& plan() const override { return plan_; }
  const Graph& graph() const override { return graph_; }

  Round end(LogId log, Round enough) override {
    const StoredLog stored(dir_, plan_, log);
    if (stored.end() < enough) stored.check_end_is_known();
    return std::min(stored.end(), enough);
  }

  void read(LogId log, Rounds rounds, const FrameSink& sink) override {
    for (const StoredLog stored(dir_, plan_, log); !rounds.empty();) {
      const Frames frames = stored.read(rounds);
      hand_over(frames, sink);
      rounds.first = frames.end();
    }
  }

  std::vector<Round> cuts(PartId /*part*/) override {
    if (shelved_.empty()) load_shelves();
    std::set<Round> cuts;
    for (const auto& [key, piece] : shelved_) cuts.insert(piece.cut);
    return {cuts.begin(), cuts.end()};
  }

  std::vector<Piece> pieces(Round cut, const std::vector<NodeId>& nodes) override {
    std::vector<Piece> pieces;
    for (const NodeId node : nodes) {
      if (const auto found = shelved_.find({cut, node}); found != shelved_.end()) pieces.push_back(found->second);
    }
    return pieces;
  }

 private:
  Graph load_graph() const {
    for (const Machine& machine : plan_.machines) {
      if (auto graph = decode_file<Graph>(read_if_possible(dir_ / machine.name / graph_path(plan_.run)))) return *graph;
    }
    throw Failure("no machine's folder in " + dir_.string() + " has the observation's graph");
  }

  void load_shelves() {
    for (const Machine& machine : plan_.machines) {
      std::error_code ignored;
      for (const auto& file : fs::directory_iterator(dir_ / machine.name / Shelf::folder(plan_.run), ignored)) {
        for (const Piece& piece : open_bundle(plan_.run, read_if_possible(file.path()))) {
          shelved_.try_emplace({piece.cut, piece.node}, piece);
        }
      }
    }
  }

  fs::path dir_;
  Plan plan_;
  Graph graph_;
  std::map<std::pair<Round, NodeId>, Piece> shelved_;
};

}  // namespace

std::unique_ptr<archive::SavedObservation> stored_observation(const fs::path& dir) {
  return std::make_unique<StoredObservation>(dir);
}

}  // namespace tidelock
