#include "graph/determinism.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "core/checksum.hpp"
#include "graph/stage_state.hpp"
#include "reference/reference.hpp"

namespace tidelock {
namespace {

using Cause = Divergence::Cause;

// Ever rarer, so that lost state has time to show. Not at powers of two, which is just when an integration is empty.
Round next_restore(Round round) { return round + round / 2 + 1; }

std::vector<PortFrame> make_frames(const std::vector<std::size_t>& sizes, std::vector<FrameRing>& memory) {
  std::vector<PortFrame> frames;
  frames.reserve(sizes.size());
  for (const std::size_t bytes : sizes) frames.push_back(memory.emplace_back(1, bytes)[0]);
  return frames;
}

class Shadows {
 public:
  Shadows(const Graph& graph, const Catalog& catalog, NodeId node)
      : node_(node),
        setup_(setup_of(graph, node)),
        make_(catalog.find(graph.nodes[node].stage)->make),
        twin_(make_(setup_)),
        ports_(make_frames(setup_.port_bytes, memory_)) {}

  // Before each step of the stage that they shadow.
  void prepare(Stage& original, Round round) {
    if (round != restore_at_) return;
    restore_at_ = next_restore(round);
    restored_ = make_(setup_);
    if (!restore_state(*restored_, save_state(original).view())) restored_.reset();
  }

  // After it.
  std::optional<Divergence> follow(const Step& step) {
    if (const auto divergence = compare(*twin_, step, Cause::unrepeatable)) return divergence;
    if (!restored_) return Divergence{Cause::lost_state, node_, step.round};
    std::uint32_t sum = ~0U;
    for (const PortFrame& port : step.ports) sum = checksum(port.as<std::byte>(), sum);
    if (std::exchange(last_sum_, sum) != sum) last_change_ = step.round;
    return compare(*restored_, step, Cause::lost_state);
  }

  // Over the latter half of the rounds, since the first half has the zeros that links begin with.
  bool constant(Round rounds) const { return !ports_.empty() && last_change_ < rounds / 2; }

 private:
  std::optional<Divergence> compare(Stage& stage, const Step& step, Cause cause) {
    const std::span<const PortFrame> expected = step.ports;
    for (std::size_t port = 0; port < ports_.size(); ++port) {
      std::ranges::transform(expected[port].as<std::byte>(), ports_[port].data, std::bit_not<>());
    }
    stage.step({step.round, step.inputs, ports_});
    for (std::size_t port = 0; port < ports_.size(); ++port) {
      const auto [want, got] = std::ranges::mismatch(expected[port].as<std::byte>(), ports_[port].as<std::byte>());
      const auto byte = static_cast<std::size_t>(std::to_address(want) - expected[port].data);
      if (byte == ports_[port].size) continue;
      const bool unwritten = cause == Cause::unrepeatable && *got == ~*want;
      return Divergence{unwritten ? Cause::unwritten : cause, node_, step.round, port, byte};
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
  Round restore_at_ = 0;
  std::uint32_t last_sum_ = 0;
  Round last_change_ = 0;
};

}  // namespace

Verdict try_in_graph(const Graph& graph, const Catalog& catalog, const FeedSource& feeds, std::span<const NodeId> nodes,
                     Round rounds) {
  ReferenceRun run(graph, catalog, feeds);
  std::map<NodeId, Shadows> all;
  for (const NodeId node : nodes) all.try_emplace(node, graph, catalog, node);
  for (Round round = 0; round < rounds; ++round) {
    for (auto& [node, shadows] : all) shadows.prepare(run.stage(node), round);
    run.step();
    for (auto& [node, shadows] : all) {
      if (const auto divergence = shadows.follow({round, run.inputs(node), run.ports(node)})) return {divergence};
    }
  }
  Verdict verdict;
  for (const auto& [node, shadows] : all) {
    if (shadows.constant(rounds)) verdict.constant.insert(node);
  }
  return verdict;
}

Verdict try_on_noise(const Graph& graph, const Catalog& catalog, NodeId node, std::uint32_t seed, Round rounds) {
  const Setup setup = setup_of(graph, node);
  const auto stage = catalog.find(graph.nodes[node].stage)->make(setup);
  std::vector<FrameRing> memory;
  const std::vector<PortFrame> noise = make_frames(setup.input_bytes, memory);
  const std::vector<PortFrame> ports = make_frames(setup.port_bytes, memory);
  std::vector<InputFrame> inputs;
  inputs.reserve(noise.size());
  for (const PortFrame& frame : noise) inputs.push_back({frame.data, frame.size});

  Shadows shadows(graph, catalog, node);
  for (Round round = 0; round < rounds; ++round) {
    for (std::uint32_t i = 0; i < noise.size(); ++i) reference::fill_noise(seed + i, round, noise[i].as<std::byte>());
    shadows.prepare(*stage, round);
    const Step step{round, inputs, ports};
    stage->step(step);
    if (const auto divergence = shadows.follow(step)) return {divergence};
  }
  return shadows.constant(rounds) ? Verdict{.constant = {node}} : Verdict{};
}

}  // namespace tidelock
