#include "graph/guest_span.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tidelock {
namespace {

Section file_of(const Graph& graph) { return Section::parse(graph.text, "the graph"); }

std::int64_t round_in(const Section& section, const char* key) {
  return std::get<std::int64_t>(section.value({key, Kind::integer, 0, 0, INT64_MAX}));
}

void read_begins(const Section& file, Graph& graph) {
  file.table("guest").allow_only({"from"});
  const std::int64_t from = round_in(file.table("guest"), "from");
  const Section shared = file.table("defaults").table("params");
  const std::vector<Section> sections = file.tables("node");
  for (NodeId id = 0; id < graph.nodes.size(); ++id) {
    NodeSpec& node = graph.nodes[id];
    if (node.from_plugin || !node.params.contains("begins")) continue;
    const Section own = sections.at(id).table("params");
    node.params["begins"] = std::max(from, round_in(own.has("begins") ? own : shared, "begins"));
  }
}

std::string table_for(Round from) { return from == 0 ? "" : "\n[guest]\nfrom = " + std::to_string(from) + "\n"; }

constexpr std::string_view kInherited = "\n[[inherited]]\n";

std::vector<InheritedList> lists_in(const Section& file) {
  std::vector<InheritedList> lists;
  for (const Section& table : file.tables("inherited")) {
    table.allow_only({"node", "parameter", "values"});
    lists.push_back({table.text("node"), table.text("parameter"),
                     std::get<std::vector<std::int64_t>>(table.value({"values", Kind::integers}))});
  }
  return lists;
}

void set_list(Graph& graph, const InheritedList& list) {
  const auto node = std::ranges::find(graph.nodes, list.node, &NodeSpec::name);
  if (node == graph.nodes.end() || !node->params.contains(list.parameter) ||
      !std::holds_alternative<std::vector<std::int64_t>>(node->params.at(list.parameter))) {
    throw BadInput(
        fmt::format("node '{}' has no list '{}' to inherit; leave out [[inherited]]", list.node, list.parameter));
  }
  node->params[list.parameter] = list.values;
}

}  // namespace

std::vector<InheritedList> inherited_lists(const Graph& graph) {
  if (graph.text.find(kInherited) == std::string::npos) return {};
  return lists_in(file_of(graph));
}

void set_inherited_lists(Graph& graph, const std::vector<InheritedList>& lists) {
  for (const InheritedList& old : inherited_lists(graph)) set_list(graph, {old.node, old.parameter, {}});
  graph.text.resize(std::min(graph.text.size(), graph.text.find(kInherited)));
  for (const InheritedList& list : lists) {
    graph.text += fmt::format("{}node = \"{}\"\nparameter = \"{}\"\nvalues = [{}]\n", kInherited, list.node,
                              list.parameter, fmt::join(list.values, ", "));
    set_list(graph, list);
  }
}

void read_guest_span(const Section& file, Graph& graph) {
  for (const InheritedList& list : lists_in(file)) set_list(graph, list);
  if (file.has("guest")) read_begins(file, graph);
}

Round guest_span_of(const Graph& graph) {
  // A large graph takes seconds to parse.
  return graph.text.find("guest") == std::string::npos ? 0 : round_in(file_of(graph).table("guest"), "from");
}

void set_guest_span(Graph& graph, Round from) {
  const Round before = guest_span_of(graph);
  if (from == before) return;
  const std::string old = table_for(before);
  const std::size_t at = graph.text.rfind(old);
  if (at == std::string::npos) file_of(graph).fail("guest", "[guest] is that of another run", "leave it out");
  graph.text.replace(at, old.size(), table_for(from));
  read_begins(file_of(graph), graph);
}

}  // namespace tidelock
