#include "graph/reference_run.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "graph/shared_thread.hpp"
#include "reference/reference.hpp"

namespace tidelock {
namespace {

// How many rounds behind the outputs each node may run, such that no step reads what it writes. A link then holds only
// what is left of its delay. See journal/testing/checking-a-campaign.md.
std::vector<Round> greatest_lags(const Graph& graph, Round step) {
  constexpr Round kUnknown = std::numeric_limits<Round>::max() / 2;
  std::vector<Round> lags(graph.nodes.size(), kUnknown);
  const auto relax = [&] {
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (const LinkSpec& link : graph.links) {
        const Round most = lags[link.to] + link.delay - step;
        has_changed |= most < lags[link.from];
        lags[link.from] = std::min(lags[link.from], most);
      }
    }
  };
  for (const LogSpec& output : graph.outputs) lags[output.node] = 0;
  relax();
  std::ranges::replace(lags, kUnknown, Round{0});  // Those that lead to no output.
  relax();
  return lags;
}

}  // namespace

FeedSource synthetic_feeds(const Graph& graph, std::uint32_t seed) {
  return [feeds = graph.feeds, seed](LogId feed, Round round, std::span<std::byte> frame) {
    reference::fill_noise(seed + feeds[feed].node, round, frame);
  };
}

ReferenceRun::ReferenceRun(const Graph& graph, const Catalog& catalog, FeedSource feeds, Round most_rounds)
    : nodes_(graph.nodes.size()),
      output_ports_(graph.outputs.size()),
      feed_count_(static_cast<LogId>(graph.feeds.size())),
      feeds_(std::move(feeds)),
      most_rounds_(most_rounds) {
  TL_ASSERT(feeds_ || graph.feeds.empty());
  for (const LinkSpec& link : graph.links) most_rounds_ = std::min<Round>(most_rounds_, link.delay);
  for (LogId log = 0; log < graph.log_count(); ++log) channels_.push_back({{most_rounds_, graph.log(log).frame_bytes}});
  // With a step's frames more than the delay, a step never writes what it reads, so the order of nodes is free.
  const std::vector<Round> lags =
      most_rounds > 1 ? greatest_lags(graph, most_rounds_) : std::vector<Round>(nodes_.size());
  for (const LinkSpec& link : graph.links) {
    const Round held = link.delay + lags[link.to] - lags[link.from];
    channels_.push_back({{held + most_rounds_, link.frame_bytes}, link.delay});
  }

  for (LogId feed = 0; feed < feed_count_; ++feed) nodes_[graph.feeds[feed].node].input_channels.push_back(feed);
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    const NodeSpec& spec = graph.nodes[id];
    Node& node = nodes_[id];
    const StageType* type = catalog.find(spec.stage);
    TL_ASSERT(type);
    node.lag = lags[id];
    node.most_rounds = std::min<Round>(type->most_rounds, kMostRoundsInAStep);
    node.stage = make_for_shared_thread(*type, setup_of(graph, id));
    for (const LinkId link : spec.inputs) node.input_channels.push_back(graph.log_count() + link);
    for (const LinkId link : spec.links) node.port_channels.push_back(graph.log_count() + link);
    for (const std::uint32_t output : spec.outputs) {
      output_ports_[output] = {id, node.port_channels.size()};
      node.port_channels.push_back(graph.log_of_output(output));
    }
    node.inputs.resize(node.input_channels.size());
    node.ports.resize(node.port_channels.size());
  }
}

void ReferenceRun::step() {
  step(1, [this](const auto& task) {
    for (NodeId node = 0; node < nodes_.size(); ++node) task(node);
  });
}

void ReferenceRun::step(Round rounds, const std::function<void(const std::function<void(NodeId)>&)>& for_each) {
  TL_ASSERT(rounds <= most_rounds_);
  for_each([&](NodeId id) {
    Node& node = nodes_[id];
    for (Round round = std::max(round_, node.lag); round < round_ + rounds;)
      round += step(node, round - node.lag, round_ + rounds - round);
  });
  round_ += rounds;
}

Round ReferenceRun::step(Node& node, Round round, Round most) {
  Round rounds = std::clamp<Round>(node.most_rounds, 1, most);
  for (std::size_t i = 0; i < node.ports.size(); ++i) {
    Channel& channel = channels_[node.port_channels[i]];
    node.ports[i] = channel.frames[round + channel.delay];
    rounds = std::min<Round>(rounds, channel.frames.in_a_row(round + channel.delay));
  }
  for (std::size_t i = 0; i < node.inputs.size(); ++i) {
    const std::size_t channel = node.input_channels[i];
    const PortFrame frame = channels_[channel].frames[round];
    node.inputs[i] = {frame.data, frame.size};
    rounds = std::min<Round>(rounds, channels_[channel].frames.in_a_row(round));
    // A feed is its node's only input.
    for (Round later = 0; channel < feed_count_ && later < rounds; ++later)
      feeds_(static_cast<LogId>(channel), round + later, frame.later(later).as<std::byte>());
  }
  node.stage->step({round, node.inputs, node.ports, rounds});
  return rounds;
}

ByteView ReferenceRun::output(std::uint32_t output) const {
  const auto [node, port] = output_ports_.at(output);
  return nodes_[node].ports[port].as<std::byte>();
}

}  // namespace tidelock
