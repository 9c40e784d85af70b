#include <fmt/format.h>

#include <set>

#include "checkpoint/exchange.hpp"
#include "client/read_client.hpp"
#include "client/rerun_planner.hpp"
#include "cluster/directive.hpp"
#include "linux/cluster/saved_observation.hpp"

namespace tidelock {
namespace {

constexpr Duration kHeadPatience = 10s;  // Longer than a failover.
constexpr Duration kRetry = 50ms;

class ServedObservation final : public archive::SavedObservation {
 public:
  explicit ServedObservation(ClientSession& session) : session_(session) { session.await_observation(); }

  const Plan& plan() const override { return session_.view().plan(); }
  const Graph& graph() const override { return graph_ ? *graph_ : graph_.emplace(session_.graph()); }

  // The coordinator's figures are a report old, and a feed's may be older than an output's. So it asks each head.
  Round end(LogId log, Round enough) override {
    if (is_shared(log)) return host().end(log_of_host(log), enough);
    const Round at_least = status().logs.at(log).committed;
    if (at_least >= enough) return enough;
    for (const Time deadline = session_.loop().now() + kHeadPatience; session_.loop().now() < deadline;) {
      if (const auto end = ask_end(log)) return std::clamp(*end, at_least, enough);
      session_.view().hurry();
      session_.run_for(kRetry);
    }
    throw Failure(
        fmt::format("{} may have more from round {} on, but its machines cannot say; see `tidelock status`, "
                    "or export with --to",
                    plan().logs[log].title(), at_least));
  }

  void read(LogId log, Rounds rounds, const FrameSink& sink) override {
    if (is_shared(log)) return host().read(log_of_host(log), rounds, sink);
    ReadClient client(session_.view(), log, rounds, true);
    bool ended = false;
    const std::function<void(std::optional<Frames>)> take = [&](const std::optional<Frames>& frames) {
      ended = !frames;
      if (ended) return session_.loop().stop();
      hand_over(*frames, sink);
      client.next(take);
    };
    client.next(take);
    session_.run_until([&] { return ended; });
    if (client.position() < rounds.end) throw Failure(plan().logs[log].title() + " has become shorter");
  }

  std::vector<Round> cuts(PartId part) override {
    const CutDirective& kept = status().cuts.at(part);
    std::set<Round> cuts(kept.retained.begin(), kept.retained.end());
    cuts.insert(kept.keep_from);
    cuts.insert(status().kept.stretches.end() * plan().stride);  // It may be there, and not yet reported.
    for (const Rounds run : status().kept.stretches.runs()) {
      for (StretchId id = run.first; id < run.end && id < kUnfinished; ++id) cuts.insert(id * plan().stride);
    }
    return {cuts.begin(), cuts.end()};
  }

  std::vector<Snapshot> snapshots(Round cut, const std::vector<NodeId>& nodes) override {
    return ask_those_up(cut, nodes).found;
  }

  // A machine that has just started refuses until it has looked through its disk.
  Search search(Round cut, const std::vector<NodeId>& nodes) override {
    for (const Time deadline = session_.loop().now() + kHeadPatience;; session_.run_for(kRetry)) {
      Search result = ask_those_up(cut, nodes);
      if (result.found.size() == nodes.size()) return {std::move(result.found), {}};
      if (!result.away.empty() && session_.loop().now() < deadline) {
        session_.view().hurry();
        continue;
      }
      if (result.away.empty()) result.away = missed_machine(session_.run_status());
      return result;
    }
  }

 private:
  std::unique_ptr<SavedObservation> open_host() override { return served_observation(session_.of_host()); }

  Search ask_those_up(Round cut, const std::vector<NodeId>& nodes) {
    Search result;
    std::vector<NodeId> missing = nodes;
    for (const Machine& machine : std::vector(plan().machines)) {
      if (!machine.up || missing.empty()) continue;
      bool answered = false;
      const auto take = [&](const std::optional<std::vector<Snapshot>>& given) {
        answered = true;
        if (!given && machine.cores > 0) result.away = machine.name;
        for (const Snapshot& snapshot : given.value_or(std::vector<Snapshot>())) {
          if (std::erase(missing, snapshot.node) > 0) result.found.push_back(snapshot);
        }
      };
      const SnapshotRequest request(session_.loop(), session_.view().network(), machine, plan().run, cut, missing,
                                    take);
      session_.run_until([&] { return answered; });
    }
    return result;
  }

  const Status& status() { return status_ ? *status_ : status_.emplace(session_.run_status()); }

  std::optional<Round> ask_end(LogId log) {
    std::optional<Round> end;
    bool answered = false;
    LogReader reader(session_.view().access(), log);
    reader.ask_end([&](std::optional<LogReader::End> answer) {
      answered = true;
      if (answer) end = answer->committed;
    });
    session_.run_until([&] { return answered; });
    const LogLayout& layout = plan().logs[log];
    if (plan().state != RunState::done || layout.is_feed) return end;
    // A run that is done has its last round. But it may have been resumed since, on machines that are away.
    const Round last = plan().options.rounds;
    const bool is_whole = plan().most_rounds == last && !layout.tail.recovered && layout.least_sure_end() <= last;
    return end || is_whole ? std::optional(std::max(end.value_or(0), last)) : std::nullopt;
  }

  ClientSession& session_;
  // A thousand workers that only read need neither.
  mutable std::optional<Graph> graph_;
  std::optional<Status> status_;
};

}  // namespace

std::unique_ptr<archive::SavedObservation> served_observation(ClientSession& session) {
  return std::make_unique<ServedObservation>(session);
}

}  // namespace tidelock
