#include "graph/graph_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "core/checksum.hpp"
#include "core/codec.hpp"
#include "core/suggest.hpp"
#include "graph/guest_span.hpp"
#include "graph/section.hpp"
#include "graph/skew.hpp"

namespace tidelock {
namespace {

constexpr std::string_view kFeedStage = "input";
constexpr const char* kChecksumParameter = "graph_checksum";
constexpr std::uint64_t kMaxLinkBytes = 4096 * kMiB;
constexpr std::size_t kMaxLinks = 2'200'000;  // A graph travels to agents in one message.

struct Sizes {
  std::uint32_t delay = 32;
  std::uint32_t bound = 64;
  std::uint32_t frame_bytes = 4096;
};

Sizes read_sizes(const Section& section, const Sizes& defaults) {
  const auto read = [&](const char* key, std::int64_t fallback, std::int64_t min, std::int64_t max) {
    return static_cast<std::uint32_t>(std::get<std::int64_t>(section.value({key, Kind::integer, fallback, min, max})));
  };
  const Sizes sizes{.delay = read("delay", defaults.delay, 1, kMaxBound - 1),
                    .bound = read("bound", defaults.bound, 2, kMaxBound),
                    .frame_bytes = read("frame", defaults.frame_bytes, 4, kMaxFrameBytes)};
  if (const std::uint32_t below = sizes.frame_bytes / 4 * 4; below != sizes.frame_bytes) {
    section.fail("frame", fmt::format("frame = {} is not a multiple of 4", sizes.frame_bytes),
                 fmt::format("use {} or {}", below, below + 4));
  }
  return sizes;
}

double read_rate(const Section& file) {
  if (!file.has("rate")) return 0;
  const double rate = std::get<double>(file.value({"rate", Kind::real}));
  if (!std::isfinite(rate) || rate <= 0) {
    file.fail("rate", fmt::format("rate = {} is not a rate", rate), "use rounds per second above 0, or leave it out");
  }
  return rate;
}

std::map<std::string, Value> read_params(const Section& section, const Section& shared, const StageType& type) {
  std::vector<std::string> names(type.params.size());
  std::ranges::transform(type.params, names.begin(), &Parameter::name);
  section.allow_only(names);
  std::map<std::string, Value> params;
  for (const Parameter& parameter : type.params) {
    const bool is_shared = !section.has(parameter.name) && shared.has(parameter.name);
    params[parameter.name] = (is_shared ? shared : section).value(parameter);
  }
  return params;
}

// A stage that says what made its output has to know of all the settings, which may have been edited by hand. Only what
// the file gives is counted, and not who takes it, since a later stage may have more parameters.
void fill_in_checksum(Graph& graph, const std::vector<Section>& sections, const Section& shared) {
  const auto wants_it = [&](NodeId id) {
    return graph.nodes[id].params.contains(kChecksumParameter) && sections[id].table("params").has(kChecksumParameter);
  };
  std::vector<NodeId> takers;
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    if (wants_it(id)) takers.push_back(id);
  }
  if (takers.empty()) return;
  std::uint32_t sum = ~0U;
  const auto add = [&](const Section& params) {
    for (const auto& param : params.values()) {
      if (param.first != kChecksumParameter) sum = checksum(encode(param).view(), sum);
    }
  };
  add(shared);
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    const NodeSpec& node = graph.nodes[id];
    sum = checksum(encode(std::pair(node.name, node.stage)).view(), sum);
    for (const LinkId link : node.inputs) sum = checksum(encode(graph.links[link].from).view(), sum);
    add(sections[id].table("params"));
  }
  for (const NodeId id : takers) graph.nodes[id].params[kChecksumParameter] = std::int64_t{sum};
}

std::string describe(Count count) {
  if (count.min == count.max) return fmt::format("exactly {}", count.min);
  if (count.max == SIZE_MAX) return fmt::format("at least {}", count.min);
  return fmt::format("{} to {}", count.min, count.max);
}

class GraphReader {
 public:
  explicit GraphReader(const Catalog& catalog) : catalog_(catalog) {}

  Graph read(const Section& file) && {
    if (file.has("name")) graph_.name = file.name("name");
    graph_.rate = read_rate(file);
    file.table("defaults").allow_only({"delay", "bound", "frame", "params"});
    defaults_ = read_sizes(file.table("defaults"), {});

    const std::vector<Section> nodes = file.tables("node");
    if (nodes.empty()) file.fail("node", "the graph has no nodes", "add a [[node]]");
    const Section shared = file.table("defaults").table("params");
    for (const Section& node : nodes) add_node(node, shared);
    const bool has_only_inputs = std::ranges::count(graph_.nodes, kFeedStage, &NodeSpec::stage) == std::ssize(nodes);
    if (has_only_inputs) describe_recording(shared);
    shared.allow_only({parameter_names_.begin(), parameter_names_.end()});
    for (const Section& link : file.tables("link")) add_links(link);
    for (const Section& output : file.tables("output")) add_output(output);
    if (graph_.outputs.empty() && !has_only_inputs) file.fail("output", "the graph saves nothing", "add an [[output]]");
    fill_in_checksum(graph_, nodes, shared);
    read_guest_span(file, graph_);

    for (NodeId node = 0; node < nodes.size(); ++node) {
      if (graph_.nodes[node].stage == kFeedStage) add_feed(node);
      add_source(node, nodes[node]);
      consult_stage(node, nodes[node]);
    }
    check_lags(nodes);
    return std::move(graph_);
  }

 private:
  void add_node(const Section& section, const Section& shared) {
    section.allow_only({"name", "stage", "params", "machine", "source", "receiver", "standby", "frame"});
    NodeSpec node{.name = section.name("name"), .stage = section.text("stage")};
    if (!node_ids_.emplace(node.name, graph_.nodes.size()).second) {
      section.fail("name", fmt::format("there is already a node named '{}'", node.name), "rename one of them");
    }
    const StageType* type = catalog_.find(node.stage);
    if (!type)
      section.fail("stage", fmt::format("unknown stage '{}'", node.stage), suggest(node.stage, catalog_.names()));
    node.params = read_params(section.table("params"), shared, *type);
    for (const Parameter& parameter : type->params) {
      parameter_names_.insert(parameter.name);
      if (parameter.is_lag && parameter.kind == Kind::integer)
        lagged_.emplace_back(graph_.nodes.size(), parameter.name);
    }
    node.from_plugin = catalog_.from_plugin(node.stage);
    if (section.has("machine")) node.machine = section.name("machine");
    if (section.has("frame")) {
      if (node.stage != kFeedStage) section.fail("frame", "only an input node has a frame", "set it on its links");
      feed_bytes_[graph_.nodes.size()] = read_sizes(section, defaults_).frame_bytes;
    }
    graph_.nodes.push_back(std::move(node));
  }

  // With no stage to say when its input was sampled, or by what, a recording's first node has that for it.
  void describe_recording(const Section& shared) {
    for (const Parameter& parameter :
         {Parameter{.name = "start", .min = 0, .max = 1LL << 33}, Parameter{"instrument", Kind::text}}) {
      parameter_names_.insert(parameter.name);
      if (shared.has(parameter.name)) graph_.nodes[0].params[parameter.name] = shared.value(parameter);
    }
  }

  NodeId find_node(const Section& section, const std::string& key, const std::string& name) const {
    if (const auto found = node_ids_.find(name); found != node_ids_.end()) return found->second;
    std::vector<std::string> names(graph_.nodes.size());
    std::ranges::transform(graph_.nodes, names.begin(), &NodeSpec::name);
    section.fail(key, fmt::format("there is no node named '{}'", name), suggest(name, names));
  }

  std::vector<NodeId> find_nodes(const Section& section, const std::string& key) const {
    if (!section.has_list(key)) return {find_node(section, key, section.text(key))};
    std::vector<NodeId> nodes;
    for (const std::string& name : section.texts(key)) nodes.push_back(find_node(section, key, name));
    if (nodes.empty()) section.fail(key, fmt::format("'{}' is an empty list", key), "name a node in it");
    return nodes;
  }

  void add_links(const Section& section) {
    section.allow_only({"from", "to", "delay", "bound", "frame"});
    const Sizes sizes = read_sizes(section, defaults_);
    const std::vector<NodeId> writers = find_nodes(section, "from");
    const std::vector<NodeId> readers = find_nodes(section, "to");
    if (graph_.links.size() + writers.size() * readers.size() > kMaxLinks)
      section.fail("from", fmt::format("the graph has over {} links", kMaxLinks), "gather some through nodes between");
    for (const NodeId to : readers) {
      for (const NodeId from : writers) add_link(section, {from, to, sizes.delay, sizes.bound, sizes.frame_bytes});
    }
  }

  void add_link(const Section& section, const LinkSpec& link) {
    if (link.delay >= link.bound) {
      section.fail(section.has("delay") ? "delay" : "bound",
                   fmt::format("delay {} is not below bound {}", link.delay, link.bound),
                   fmt::format("lower the delay, or set bound = {}", 2 * link.delay));
    }
    if (const std::uint64_t bytes = std::uint64_t{link.bound} * link.frame_bytes; bytes > kMaxLinkBytes) {
      section.fail("bound",
                   fmt::format("{} frames of {} bytes take {} MiB", link.bound, link.frame_bytes, bytes / kMiB),
                   fmt::format("lower the bound to {} or less", kMaxLinkBytes / link.frame_bytes));
    }
    NodeSpec& reader = graph_.nodes[link.to];
    if (reader.stage == kFeedStage || catalog_.find(reader.stage)->inputs.max == 0) {
      section.fail("to", fmt::format("'{}' runs stage '{}', which takes no links in", reader.name, reader.stage),
                   "remove this link, or point it at another node");
    }
    check_feed_port(section, link.from, link.frame_bytes);
    reader.inputs.push_back(static_cast<LinkId>(graph_.links.size()));
    graph_.nodes[link.from].links.push_back(reader.inputs.back());
    graph_.links.push_back(link);
  }

  void add_output(const Section& section) {
    section.allow_only({"name", "from", "frame"});
    const LogSpec output{section.name("name"), find_node(section, "from", section.text("from")),
                         read_sizes(section, defaults_).frame_bytes};
    if (!output_names_.insert(output.name).second) {
      section.fail("name", fmt::format("there is already an output named '{}'", output.name), "rename one of them");
    }
    check_feed_port(section, output.node, output.frame_bytes);
    graph_.nodes[output.node].outputs.push_back(static_cast<std::uint32_t>(graph_.outputs.size()));
    graph_.outputs.push_back(output);
  }

  // A feed's first port sets its frame size.
  void check_feed_port(const Section& section, NodeId node, std::uint32_t frame_bytes) {
    if (graph_.nodes[node].stage != kFeedStage) return;
    const std::uint32_t first = feed_bytes_.emplace(node, frame_bytes).first->second;
    if (first == frame_bytes) return;
    section.fail("frame",
                 fmt::format("feed '{}' has ports of {} and {} bytes", graph_.nodes[node].name, first, frame_bytes),
                 fmt::format("every port carries the same frame, so set frame = {}", first));
  }

  void add_feed(NodeId node) {
    const std::uint32_t frame_bytes = feed_bytes_.emplace(node, defaults_.frame_bytes).first->second;
    graph_.feeds.push_back({graph_.nodes[node].name, node, frame_bytes});
  }

  void add_source(NodeId id, const Section& section) {
    const NodeSpec& node = graph_.nodes[id];
    const char* key = section.has("receiver") ? "receiver" : "source";
    if (!section.has(key)) {
      if (section.has("standby")) section.fail("standby", "there is no source to stand by", "add receiver = COMMAND");
      return;
    }
    if (section.has("receiver") && section.has("source"))
      section.fail(key, fmt::format("'{}' has both a source and a receiver", node.name), "remove one of them");
    if (node.stage != kFeedStage)
      section.fail(key, fmt::format("'{}' is no input node, so it has no {}", node.name, key), "remove it");
    if (node.is_attended())
      section.fail(key, fmt::format("'{}' is attended, and that is its source", node.name), "remove one of them");
    Source source = Source::from_command(section.text(key));
    if (section.has("receiver")) source.kind = SourceKind::receiver;
    source.standby = std::get<bool>(section.value({"standby", Kind::boolean, source.standby}));
    if (source.command.find_first_not_of(" \t\n") == std::string::npos)
      section.fail(key, fmt::format("the {} is empty", key), "give a command, or remove it");
    if (section.has("receiver") && source.command.find("{from}") != std::string::npos)
      section.fail(key, "a receiver is not told where the log ends", "remove {from}, or make it a source");
    graph_.sources[static_cast<LogId>(graph_.feeds.size() - 1)] = source;
  }

  // Lets the stage refuse its place in the graph, and records what it says it costs there.
  void consult_stage(NodeId id, const Section& section) {
    NodeSpec& node = graph_.nodes[id];
    const StageType& type = *catalog_.find(node.stage);
    const Setup setup = setup_of(graph_, id);
    const auto check_count = [&](std::size_t count, Count allowed, const char* what, const char* made_by) {
      if (count >= allowed.min && count <= allowed.max) return;
      section.fail(
          "name",
          fmt::format("'{}' has {} {}, but stage '{}' takes {}", node.name, count, what, node.stage, describe(allowed)),
          fmt::format("{} {} it", count < allowed.min ? "add" : "remove", made_by));
    };
    check_count(setup.input_bytes.size(), type.inputs, "inputs", "a [[link]] to");
    check_count(setup.port_bytes.size(), type.ports, "ports", "a [[link]] or [[output]] from");
    try {
      if (type.check) type.check(setup);
      const Cost cost = type.cost ? type.cost(setup) : Cost{};
      node.round_ns = std::isfinite(cost.round_ns) && cost.round_ns >= 0 ? cost.round_ns : Cost{}.round_ns;
      node.state_bytes = cost.state_bytes;
    } catch (const std::exception& refusal) {
      section.fail("name", fmt::format("stage '{}' cannot run as '{}'", node.stage, node.name), refusal.what());
    }
  }

  void check_lags(const std::vector<Section>& nodes) const {
    if (lagged_.empty()) return;
    // A skew anywhere upstream would give a node two lags.
    std::vector<NodeId> roots;
    for (const auto& [node, key] : lagged_) roots.push_back(node);
    const std::vector<bool> upstream = upstream_of(graph_, roots);
    for (const Skew& skew : find_skews(graph_)) {
      if (upstream[skew.node]) nodes[skew.node].fail("name", describe(graph_, skew), remedy_for(graph_, skew));
    }
    const std::vector<Round> lags = find_lags(graph_);
    for (const auto& [node, key] : lagged_) {
      const std::int64_t given = std::get<std::int64_t>(graph_.nodes[node].params.at(key));
      if (lags[node] == kForever || static_cast<Round>(given) == lags[node]) continue;
      nodes[node].fail("params",
                       fmt::format("'{}' has {} = {}, but the links to it delay by {} rounds", graph_.nodes[node].name,
                                   key, given, lags[node]),
                       fmt::format("set {} = {}", key, lags[node]));
    }
  }

  const Catalog& catalog_;
  Graph graph_;
  Sizes defaults_;
  std::map<std::string, NodeId> node_ids_;
  std::set<std::string> output_names_;
  std::set<std::string> parameter_names_;
  std::vector<std::pair<NodeId, std::string>> lagged_;  // A node, and its parameter.
  std::map<NodeId, std::uint32_t> feed_bytes_;
};

std::vector<Plugin> load_plugins(const Section& file, const PluginLoader& load_plugin) {
  std::vector<Plugin> plugins;
  for (const std::string& name : file.texts("plugins")) {
    try {
      if (load_plugin) plugins.push_back(load_plugin(name));
    } catch (const BadInput& error) {
      file.fail("plugins", fmt::format("plugin '{}' is unusable", name), error.what());
    }
  }
  return plugins;
}

}  // namespace

Graph parse_graph(std::string_view text, const std::string& path, const Catalog& catalog,
                  const PluginLoader& load_plugin) {
  const Section file = Section::parse(text, path);
  file.allow_only({"name", "rate", "plugins", "defaults", "node", "link", "output", "guest", "inherited"});
  std::vector<Plugin> plugins = load_plugins(file, load_plugin);
  Graph graph = GraphReader(catalog).read(file);
  graph.plugins = std::move(plugins);
  graph.text = text;
  return graph;
}

void read_list_again(Graph& graph, const std::string& name) {
  const Section file = Section::parse(graph.text, "the run's graph");
  const Section shared = file.table("defaults").table("params");
  const std::vector<Section> sections = file.tables("node");
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    NodeSpec& node = graph.nodes[id];
    if (node.from_plugin || !node.params.contains(name)) continue;
    const Section own = sections.at(id).table("params");
    node.params[name] = (own.has(name) ? own : shared).value({name, Kind::integers, std::vector<std::int64_t>{}});
  }
}

void read_params_again(Graph& graph, const std::vector<StageType>& types, bool from_plugin) {
  const Section file = Section::parse(graph.text, "the run's graph");
  const Section shared = file.table("defaults").table("params");
  const std::vector<Section> sections = file.tables("node");
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    NodeSpec& node = graph.nodes[id];
    const auto type = std::ranges::find(types, node.stage, &StageType::name);
    if (type == types.end() || node.from_plugin != from_plugin) continue;
    node.params = read_params(sections.at(id).table("params"), shared, *type);
    try {
      if (type->check) type->check(setup_of(graph, id));
    } catch (const std::exception& refusal) {
      sections[id].fail("name", fmt::format("stage '{}' cannot run as '{}'", node.stage, node.name), refusal.what());
    }
  }
  fill_in_checksum(graph, sections, shared);
  read_guest_span(file, graph);
}

}  // namespace tidelock
