#include "graph/determinism.hpp"

#include <algorithm>
#include <functional>

#include "graph/stage_state.hpp"

namespace tidelock {
namespace {

using Cause = Divergence::Cause;

// Ever rarer, so that lost state has time to show. Not at powers of two, which is just when an integration is empty.
Round next_restore(Round round) { return round + round / 2 + 1; }

class Shadows {
 public:
  Shadows(const Graph& graph, const Catalog& catalog, NodeId node)
      : node_(node),
        setup_(setup_of(graph, node)),
        make_(catalog.find(graph.nodes[node].stage)->make),
        twin_(make_(setup_)) {
    for (const std::size_t bytes : setup_.port_bytes) ports_.push_back(memory_.emplace_back(1, bytes)[0]);
  }

  // Before the run's next step.
  void restore(ReferenceRun& run) {
    restored_ = make_(setup_);
    if (!restore_state(*restored_, save_state(run.stage(node_)).view())) restored_.reset();
  }

  // After the run's step.
  std::optional<Divergence> follow(const ReferenceRun& run) {
    if (const auto divergence = compare(*twin_, run, Cause::unrepeatable)) return divergence;
    if (!restored_) return Divergence{Cause::lost_state, node_, run.round() - 1};
    return compare(*restored_, run, Cause::lost_state);
  }

 private:
  std::optional<Divergence> compare(Stage& stage, const ReferenceRun& run, Cause cause) {
    const std::span<const PortFrame> expected = run.ports(node_);
    for (std::size_t port = 0; port < ports_.size(); ++port) {
      std::ranges::transform(expected[port].as<std::byte>(), ports_[port].data, std::bit_not<>());
    }
    stage.step({run.round() - 1, run.inputs(node_), ports_});
    for (std::size_t port = 0; port < ports_.size(); ++port) {
      const auto [want, got] = std::ranges::mismatch(expected[port].as<std::byte>(), ports_[port].as<std::byte>());
      const auto byte = static_cast<std::size_t>(std::to_address(want) - expected[port].data);
      if (byte == ports_[port].size) continue;
      const bool unwritten = cause == Cause::unrepeatable && *got == ~*want;
      return Divergence{unwritten ? Cause::unwritten : cause, node_, run.round() - 1, port, byte};
    }
    return std::nullopt;
  }

  NodeId node_;
  Setup setup_;
  decltype(StageType::make) make_;
  std::unique_ptr<Stage> twin_;
  std::unique_ptr<Stage> restored_;  // Null if it asked for more or less state than was saved.
  std::vector<FrameRing> memory_;
  std::vector<PortFrame> ports_;
};

}  // namespace

std::optional<Divergence> find_divergence(const Graph& graph, const Catalog& catalog, const FeedSource& feeds,
                                          std::span<const NodeId> nodes, Round rounds) {
  ReferenceRun run(graph, catalog, feeds);
  std::vector<Shadows> all;
  for (const NodeId node : nodes) all.emplace_back(graph, catalog, node);
  for (Round restore_at = 0; run.round() < rounds;) {
    if (run.round() == restore_at) {
      restore_at = next_restore(restore_at);
      for (Shadows& shadows : all) shadows.restore(run);
    }
    run.step();
    for (Shadows& shadows : all) {
      if (const auto divergence = shadows.follow(run)) return divergence;
    }
  }
  return std::nullopt;
}

}  // namespace tidelock
