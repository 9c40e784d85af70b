#include "radio/correlator/recording.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "graph/graph_file.hpp"

namespace tidelock::radio {
namespace {

constexpr const char* kInstrument = "instrument";

std::string as_long_toml(std::string text) {
  boost::replace_all(text, R"(\)", R"(\\)");
  boost::replace_all(text, R"("")", R"("\")");
  return R"(""")" + text + R"(""")";
}

Graph parse(const std::string& text) { return parse_graph(text, "the recording's instrument", built_in_stages()); }

}  // namespace

std::string write_recording(Design design) {
  insist(!design.simulated, "a simulated sky has no feeds to record; leave out --simulate");
  insist(design.plugins.empty() && design.voltage_stages.empty() && design.spectrum_stages.empty() &&
             design.array_stages.empty() && design.triggers.empty() && design.gains.empty() && design.beams.empty() &&
             (!design.control || design.flag_silent_s > 0),
         "a recording computes nothing, and takes no orders; give stages, gains, beams and --control to its guests");
  design.engines = design.outputs = 1;  // For the fewest links.
  const Graph instrument = parse(write_graph(design));
  std::string text = fmt::format("name = \"recording\"\nrate = {}\n", instrument.rate);
  for (LogId log = 0; instrument.is_feed(log); ++log) {
    const LogSpec& feed = instrument.log(log);
    text += fmt::format("\n[[node]]\nname = \"{}\"\nstage = \"input\"\nframe = {}\n", feed.name, feed.frame_bytes);
    if (instrument.nodes[feed.node].is_attended()) text += "params = { attended = true }\n";
    if (const auto source = instrument.sources.find(log); source != instrument.sources.end())
      text +=
          fmt::format("{} = {}\nstandby = {}\n", source->second.kind == SourceKind::receiver ? "receiver" : "source",
                      as_long_toml(source->second.command), source->second.standby);
  }
  design.source.clear();
  design.standby.reset();
  return text + fmt::format("\n[defaults.params]\nstart = {}\n{} = {}\n", design.observation.start, kInstrument,
                            as_long_toml(write_graph(design)));
}

bool is_recording(const Graph& graph) {
  if (graph.nodes.empty() || graph.nodes[0].stage != "input") return false;
  const auto found = graph.nodes[0].params.find(kInstrument);
  return found != graph.nodes[0].params.end() &&
         std::get<std::string>(found->second).find("filter_bank") != std::string::npos;
}

Graph instrument_of(const Graph& recording) {
  return parse(std::get<std::string>(recording.nodes[0].params.at(kInstrument)));
}

}  // namespace tidelock::radio
