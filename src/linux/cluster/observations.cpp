#include "linux/cluster/observations.hpp"

#include <set>

#include "checkpoint/bundle.hpp"
#include "checkpoint/exchange.hpp"
#include "client/read_client.hpp"
#include "core/checked_file.hpp"
#include "linux/disk/archive_folder.hpp"
#include "linux/disk/stored_log.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;

void hand_over(const Frames& frames, const archive::Observation::FrameSink& sink) {
  for (Round round = frames.first; round < frames.end(); ++round) sink(round, frames.at(round));
}

Buffer read_whole(const fs::path& file) {
  const ArchiveFolder folder(file.parent_path());
  return folder.read(file.filename(), 0, folder.size(file.filename()).value_or(0));
}

class StoredObservation final : public archive::Observation {
 public:
  explicit StoredObservation(fs::path dir) : dir_(std::move(dir)), plan_(stored_plan(dir_)), graph_(load_graph()) {}

  const Plan& plan() const override { return plan_; }
  const Graph& graph() const override { return graph_; }

  Round end(LogId log) override { return StoredLog(dir_, plan_, log).end(); }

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
      if (auto graph = decode_file<Graph>(read_whole(dir_ / machine.name / graph_path(plan_.run)))) return *graph;
    }
    throw Failure("no machine's folder in " + dir_.string() + " has the observation's graph");
  }

  void load_shelves() {
    for (const Machine& machine : plan_.machines) {
      std::error_code ignored;
      for (const auto& file : fs::directory_iterator(dir_ / machine.name / Shelf::folder(plan_.run), ignored)) {
        for (const Piece& piece : open_bundle(plan_.run, read_whole(file.path()))) {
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

class ServedObservation final : public archive::Observation {
 public:
  explicit ServedObservation(ClientSession& session) : session_(session) {
    session.await_observation();
    GraphCache graphs(session.loop(), session.view().store(), [] {});
    if (!session.run_until([&] { return graphs.get(plan().graph) != nullptr; }, ClientSession::kPatience)) {
      throw Failure("etcd does not give the observation's graph");
    }
    graph_ = graphs.get(plan().graph);
    status_ = session.ask({});
    if (status_.run != plan().run) throw Failure("another observation has just been submitted");
  }

  const Plan& plan() const override { return session_.view().plan(); }
  const Graph& graph() const override { return *graph_; }

  // The coordinator's figures are a report old, and a feed's may be older than an output's. So it asks each head.
  Round end(LogId log) override {
    std::optional<Round> end;
    LogReader reader(session_.view().access(), log);
    reader.ask_end([&](std::optional<Round> answer) { end = answer.value_or(0); });
    session_.run_until([&] { return end.has_value(); });
    return std::max(*end, status_.logs.at(log).committed);
  }

  void read(LogId log, Rounds rounds, const FrameSink& sink) override {
    ReadClient client(session_.view(), log, rounds, true);
    bool ended = false;
    const std::function<void(std::optional<Frames>)> take = [&](const std::optional<Frames>& frames) {
      ended = !frames;
      if (ended) return;
      hand_over(*frames, sink);
      client.next(take);
    };
    client.next(take);
    session_.run_until([&] { return ended; });
    if (client.position() < rounds.end) throw Failure(plan().logs[log].title() + " has become shorter");
  }

  std::vector<Round> cuts(PartId part) override {
    const CutDirective& kept = status_.cuts.at(part);
    std::set<Round> cuts(kept.landmarks.begin(), kept.landmarks.end());
    cuts.insert(kept.keep_from);
    return {cuts.begin(), cuts.end()};
  }

  std::vector<Piece> pieces(Round cut, const std::vector<NodeId>& nodes) override {
    std::vector<Piece> pieces;
    std::vector<NodeId> missing = nodes;
    for (const Machine& machine : std::vector(plan().machines)) {
      if (!machine.up || missing.empty()) continue;
      bool answered = false;
      const auto take = [&](const std::optional<std::vector<Piece>>& given) {
        answered = true;
        for (const Piece& piece : given.value_or(std::vector<Piece>())) {
          if (std::erase(missing, piece.node) > 0) pieces.push_back(piece);
        }
      };
      const PieceRequest request(session_.loop(), session_.view().network(), machine.address, plan().run, cut, missing,
                                 take);
      session_.run_until([&] { return answered; });
    }
    return pieces;
  }

 private:
  ClientSession& session_;
  std::shared_ptr<const Graph> graph_;
  Status status_;
};

}  // namespace

std::unique_ptr<archive::Observation> stored_observation(const fs::path& dir) {
  return std::make_unique<StoredObservation>(dir);
}

std::unique_ptr<archive::Observation> served_observation(ClientSession& session) {
  return std::make_unique<ServedObservation>(session);
}

}  // namespace tidelock
