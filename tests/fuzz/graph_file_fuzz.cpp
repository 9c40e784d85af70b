// Any text is either refused with a line number, or gives a graph that all the later steps can take.
#include "graph/graph_file.hpp"

#include "graph/best_rate.hpp"
#include "graph/cut.hpp"
#include "graph/placement.hpp"
#include "graph/skew.hpp"

using namespace tidelock;

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  static const Catalog kCatalog = built_in_stages();
  try {
    const Graph graph = parse_graph({data, size}, "fuzz.toml", kCatalog);
    const CutShape shape = cut_shape(graph);
    for (const LinkSpec& link : graph.links) TL_ASSERT(shape.frames_held(link) <= link.bound);
    const std::vector<Candidate> machines{{"m0", 1, true}, {"m1", 4, false}, {"m2", 8, true}};
    for (const MachineId machine : place(graph, machines, {})) TL_ASSERT(machines.at(machine).usable);
    TL_ASSERT(best_rate(graph, std::vector<Duration>(graph.links.size(), 1ms)).rate() > 0);
    find_skews(graph);
  } catch (const BadInput& error) {
    TL_ASSERT(std::string_view(error.what()).starts_with("fuzz.toml:"));
  }
  return 0;
}
