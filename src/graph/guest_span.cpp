#include "graph/guest_span.hpp"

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

}  // namespace

void read_guest_span(const Section& file, Graph& graph) {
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
