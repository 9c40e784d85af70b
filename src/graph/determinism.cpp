#include "graph/determinism.hpp"

#include <algorithm>
#include <cstring>
#include <functional>
#include <numeric>
#include <utility>

#include "core/checksum.hpp"
#include "graph/shared_thread.hpp"
#include "graph/stage_state.hpp"
#include "reference/reference.hpp"

namespace tidelock {
namespace {

using Cause = Divergence::Cause;

// Ever rarer, so that lost state has time to show. Not at powers of two, which is just when an integration is empty.
Round next_restore(Round round) { return round + round / 2 + 1; }

std::vector<PortFrame> make_frames(const std::vector<std::size_t>& sizes, std::vector<FrameRing>& memory,
                                   std::size_t rounds = 1) {
  std::vector<PortFrame> frames;
  frames.reserve(sizes.size());
  for (const std::size_t bytes : sizes) frames.push_back(memory.emplace_back(rounds, bytes)[0]);
  return frames;
}

std::vector<InputFrame> as_inputs(std::span<const PortFrame> frames) {
  std::vector<InputFrame> inputs;
  inputs.reserve(frames.size());
  for (const PortFrame& frame : frames) inputs.push_back({frame.data, frame.size});
  return inputs;
}

// Runs the step on ports that hold the opposite of every bit expected.
std::optional<Divergence> compare(Stage& stage, const Step& step, std::span<const PortFrame> expected, NodeId node,
                                  Cause cause) {
  for (std::size_t port = 0; port < expected.size(); ++port) {
    std::transform(expected[port].data, expected[port].later(step.rounds).data, step.ports[port].data,
                   std::bit_not<>());
  }
  stage.step(step);
  for (std::size_t i = 0; i < step.rounds; ++i) {
    for (std::size_t port = 0; port < expected.size(); ++port) {
      const PortFrame right = expected[port].later(i);
      const auto [want, got] = std::mismatch(right.data, right.data + right.size, step.ports[port].later(i).data);
      const auto byte = static_cast<std::size_t>(want - right.data);
      if (byte == right.size) continue;
      const bool unwritten = cause == Cause::unrepeatable && *got == ~*want;
      return Divergence{unwritten ? Cause::unwritten : cause, node, step.round + i, port, byte};
    }
  }
  return std::nullopt;
}

// Saves up the rounds that the original takes one by one, and takes them together.
class GroupingShadow {
 public:
  GroupingShadow(const StageType& type, const Setup& setup, NodeId node, Round end)
      : type_(type),
        setup_(setup),
        node_(node),
        end_(end),
        most_rounds_(most_rounds_for(type, setup)),
        stage_(make_for_shared_thread(type, setup)),
        inputs_(make_frames(setup.input_bytes, memory_, most_rounds_)),
        expected_(make_frames(setup.port_bytes, memory_, most_rounds_)),
        ports_(make_frames(setup.port_bytes, memory_, most_rounds_)) {}

  std::optional<Divergence> follow(const Step& step) {
    const auto save = [&](const auto& frames, const std::vector<PortFrame>& to) {
      for (std::size_t i = 0; i < to.size(); ++i) std::memcpy(to[i].later(saved_).data, frames[i].data, to[i].size);
    };
    save(step.inputs, inputs_);
    save(step.ports, expected_);
    if (++saved_ < group_size() && step.round + 1 < end_) return std::nullopt;
    const std::size_t rounds = std::exchange(saved_, 0);
    const Round first = step.round + 1 - rounds;
    if (++groups_ % 3 == 0) {  // A group may leave behind what single rounds do not.
      const auto before = std::exchange(stage_, make_for_shared_thread(type_, setup_));
      if (!restore_state(*stage_, save_state(*before).view())) return Divergence{Cause::lost_state, node_, first};
    }
    return compare(*stage_, {first, as_inputs(inputs_), ports_, rounds}, expected_, node_, Cause::grouping);
  }

 private:
  static std::size_t most_rounds_for(const StageType& type, const Setup& setup) {
    constexpr std::size_t kMostBytes = 64 * kMiB;
    const auto total = [](const auto& sizes) { return std::reduce(sizes.begin(), sizes.end(), std::size_t{1}); };
    const std::size_t fit = kMostBytes / (total(setup.input_bytes) + total(setup.port_bytes));
    return std::min({type.most_rounds, kMostRoundsInAStep, std::max<std::size_t>(fit, 2)});
  }

  // Of every scale, and now and then the largest.
  std::size_t group_size() const {
    constexpr std::size_t kScales = 8;
    const std::size_t scale = groups_ % kScales;
    if (scale == kScales - 1) return most_rounds_;
    return std::min(most_rounds_, (std::size_t{1} << scale) + groups_ / kScales % 3 + scale % 2);
  }

  const StageType& type_;
  Setup setup_;
  NodeId node_;
  Round end_;
  std::size_t most_rounds_;
  std::unique_ptr<Stage> stage_;
  std::vector<FrameRing> memory_;
  std::vector<PortFrame> inputs_;
  std::vector<PortFrame> expected_;
  std::vector<PortFrame> ports_;
  std::size_t saved_ = 0;
  std::size_t groups_ = 0;
};

template <class Frame>
std::uint32_t checksum_of(std::span<const Frame> frames) {
  std::uint32_t sum = ~0U;
  for (const Frame& frame : frames) sum = checksum({frame.data, frame.size}, sum);
  return sum;
}

class Shadows {
 public:
  Shadows(const Graph& graph, const Catalog& catalog, NodeId node, Round end, const Transcripts& earlier)
      : node_(node),
        transcript_{.saved_at = end / 2 | 1},
        earlier_(earlier.contains(node) ? &earlier.at(node) : nullptr),
        setup_(setup_of(graph, node)),
        type_(*catalog.find(graph.nodes[node].stage)),
        twin_(make_for_shared_thread(type_, setup_)),
        ports_(make_frames(setup_.port_bytes, memory_)) {
    if (type_.most_rounds > 1) grouping_.emplace(type_, setup_, node, end);
  }

  // Before each step of the stage that they shadow.
  void prepare(Stage& original, Round round) {
    if (round == transcript_.saved_at) {
      transcript_.state = save_state(original);
      refused_earlier_state_ = earlier_ != nullptr && !restore_state(original, earlier_->state.view());
    }
    if (round != restore_at_) return;
    restore_at_ = next_restore(round);
    restored_ = make_for_shared_thread(type_, setup_);
    if (!restore_state(*restored_, save_state(original).view())) restored_.reset();
  }

  // After it.
  std::optional<Divergence> follow(const Step& step) {
    const std::uint32_t inputs = transcript_.inputs.emplace_back(checksum_of(step.inputs));
    const std::uint32_t sum = transcript_.ports.emplace_back(checksum_of(step.ports));
    if (earlier_ != nullptr && earlier_->inputs.at(step.round) != inputs) earlier_ = nullptr;
    if (earlier_ != nullptr && (refused_earlier_state_ || earlier_->ports.at(step.round) != sum))
      return Divergence{Cause::process, node_, step.round};
    if (const auto divergence = check(*twin_, step, Cause::unrepeatable)) return divergence;
    if (!restored_) return Divergence{Cause::lost_state, node_, step.round};
    if (std::exchange(last_sum_, sum) != sum) last_change_ = step.round;
    if (const auto divergence = check(*restored_, step, Cause::lost_state)) return divergence;
    return grouping_ ? grouping_->follow(step) : std::nullopt;
  }

  // Over the latter half of the rounds, since the first half has the zeros that links begin with.
  bool constant(Round rounds) const { return !ports_.empty() && last_change_ < rounds / 2; }
  Transcript take_transcript() { return std::move(transcript_); }

 private:
  std::optional<Divergence> check(Stage& stage, const Step& step, Cause cause) {
    return compare(stage, {step.round, step.inputs, ports_}, step.ports, node_, cause);
  }

  NodeId node_;
  Transcript transcript_;
  const Transcript* earlier_;  // Until its inputs differ, which is not this node's fault.
  bool refused_earlier_state_ = false;
  Setup setup_;
  const StageType& type_;
  std::unique_ptr<Stage> twin_;
  std::unique_ptr<Stage> restored_;  // Null if it asked for more or less state than was saved.
  std::optional<GroupingShadow> grouping_;
  std::vector<FrameRing> memory_;
  std::vector<PortFrame> ports_;
  Round restore_at_ = 0;
  std::uint32_t last_sum_ = 0;
  Round last_change_ = 0;
};

}  // namespace

StageVerdict try_in_graph(const Graph& graph, const Catalog& catalog, const FeedSource& feeds,
                          std::span<const NodeId> nodes, Round rounds, const Transcripts& earlier) {
  ReferenceRun run(graph, catalog, feeds);
  std::map<NodeId, Shadows> all;
  for (const NodeId node : nodes) all.try_emplace(node, graph, catalog, node, rounds, earlier);
  for (Round round = 0; round < rounds; ++round) {
    for (auto& [node, shadows] : all) shadows.prepare(run.stage(node), round);
    run.step();
    for (auto& [node, shadows] : all) {
      if (const auto divergence = shadows.follow({round, run.inputs(node), run.ports(node)})) return {divergence};
    }
  }
  StageVerdict verdict;
  for (auto& [node, shadows] : all) {
    verdict.transcripts[node] = shadows.take_transcript();
    if (shadows.constant(rounds)) verdict.constant.insert(node);
  }
  return verdict;
}

StageVerdict try_on_noise(const Graph& graph, const Catalog& catalog, NodeId node, std::uint32_t seed, Round rounds,
                          const Transcripts& earlier) {
  const Setup setup = setup_of(graph, node);
  const auto stage = make_for_shared_thread(*catalog.find(graph.nodes[node].stage), setup);
  std::vector<FrameRing> memory;
  const std::vector<PortFrame> noise = make_frames(setup.input_bytes, memory);
  const std::vector<PortFrame> ports = make_frames(setup.port_bytes, memory);
  const std::vector<InputFrame> inputs = as_inputs(noise);

  Shadows shadows(graph, catalog, node, rounds, earlier);
  for (Round round = 0; round < rounds; ++round) {
    for (std::uint32_t i = 0; i < noise.size(); ++i) reference::fill_noise(seed + i, round, noise[i].as<std::byte>());
    shadows.prepare(*stage, round);
    const Step step{round, inputs, ports};
    stage->step(step);
    if (const auto divergence = shadows.follow(step)) return {divergence};
  }
  StageVerdict verdict = {.transcripts = {{node, shadows.take_transcript()}}};
  if (shadows.constant(rounds)) verdict.constant = {node};
  return verdict;
}

}  // namespace tidelock
