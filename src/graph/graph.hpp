// A graph that has passed its checks. Plain data: agents get it encoded, and never see the file or load a plugin.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/buffer.hpp"
#include "core/fields.hpp"
#include "core/source.hpp"
#include "core/types.hpp"

namespace tidelock {

inline constexpr std::size_t kMaxFrameBytes = 64 * kMiB;
inline constexpr std::uint32_t kMaxBound = 1 << 24;
inline constexpr std::size_t kMostRoundsInAStep = 1024;  // Whatever the stage offers to take.

struct NodeSpec {
  std::string name;
  std::string stage;
  std::map<std::string, Value> params;  // Complete, with fallbacks filled in.
  std::string machine;                  // Where it should run while that machine is up; may be empty.
  std::vector<LinkId> inputs;
  std::vector<LinkId> links;           // Its first ports.
  std::vector<std::uint32_t> outputs;  // Its remaining ports, as positions among the graph's outputs.
  bool from_plugin = false;
  double round_ns = 0;  // The stage's own estimates.
  std::uint64_t state_bytes = 0;
  TL_FIELDS(name, stage, params, machine, inputs, links, outputs, from_plugin, round_ns, state_bytes)

  // Moving it takes long enough to show in a rewind.
  bool has_large_state() const { return state_bytes >= 16 * kMiB; }
  // Of an `input` node: the cluster itself keeps it fed.
  bool is_attended() const { return params.contains("attended") && params.at("attended") == Value(true); }
};

struct LinkSpec {
  NodeId from = 0;
  NodeId to = 0;
  std::uint32_t delay = 0;
  std::uint32_t bound = 0;
  std::uint32_t frame_bytes = 0;
  TL_FIELDS(from, to, delay, bound, frame_bytes)
};

// A feed or an output. A feed has the name of its `input` node.
struct LogSpec {
  std::string name;
  NodeId node = 0;
  std::uint32_t frame_bytes = 0;
  TL_FIELDS(name, node, frame_bytes)
};

struct Plugin {
  std::string name;  // As the graph file has it.
  std::string sha256;
  Buffer code;
  TL_FIELDS(name, sha256, code)
};

struct Graph {
  std::string name;
  double rate = 0;  // Rounds per second; 0 if the file names none, which means no schedule.
  std::vector<NodeSpec> nodes;
  std::vector<LinkSpec> links;
  std::vector<LogSpec> feeds;  // In the order of their nodes.
  std::vector<LogSpec> outputs;
  std::vector<Plugin> plugins;
  std::string text;              // The file.
  std::vector<Plugin> built_in;  // The code of its other stages, by family; see linux/graph/stage_code.hpp.
  TL_FIELDS(name, rate, nodes, links, feeds, outputs, plugins, text, built_in)

  // Not encoded, since they are no part of what the graph computes. `submit` and `run` pass them on as options.
  SourcesByFeed sources;

  LogId log_count() const { return static_cast<LogId>(feeds.size() + outputs.size()); }
  bool is_feed(LogId log) const { return log < feeds.size(); }
  LogId log_of_output(std::uint32_t output) const { return static_cast<LogId>(feeds.size()) + output; }
  const LogSpec& log(LogId log) const { return is_feed(log) ? feeds.at(log) : outputs.at(log - feeds.size()); }
};

// What the node's stage is made from. An `input` node has one input: its feed.
Setup setup_of(const Graph& graph, NodeId node);

// When round 0 was sampled, in seconds since 1970. Stages that know have it as their parameter `start`. A plugin may
// mean anything by that name, so there it counts only if the whole graph has it, in [defaults.params].
std::optional<std::int64_t> start_time_of(const Graph& graph);

// By node: whether it is one of `nodes`, or its frames reach one.
std::vector<bool> upstream_of(const Graph& graph, std::vector<NodeId> nodes);

// By log: whether it is an output of a plugin's node, or of a node that the frames of one reach.
std::vector<bool> logs_from_plugins(const Graph& graph);

// Upstream from the outputs, each node after its writers.
std::vector<NodeId> depth_first_order(const Graph& graph);

}  // namespace tidelock
