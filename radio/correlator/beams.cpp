#include "radio/correlator/beams.hpp"

#include <algorithm>
#include <cmath>

#include "radio/stages/cells.hpp"
#include "radio/stages/radio.hpp"

namespace tidelock::radio {
namespace {

BeamOutput read_beam(const Graph& graph, const LogSpec& output) {
  const Setup label = setup_of(graph, output.node);
  const std::vector<LinkId>& links = graph.nodes[output.node].inputs;
  const NodeId former = graph.links[links[0]].from;
  const Setup first = setup_of(graph, former);
  BeamOutput beam = {beam_in(graph, output),
                     design_of(label),
                     output.frame_bytes,
                     first_cell_round(label),
                     static_cast<std::size_t>(first.get("average")),
                     time_slices(first)};
  const std::size_t channel_bytes = kSpectraPerRound / beam.time_slices / beam.average * sizeof(float);
  std::size_t bytes = sizeof(Label);
  for (std::size_t link = 0; link < links.size(); link += beam.time_slices)
    bytes += beam.widths.emplace_back(label.input_bytes[link] / channel_bytes) * channel_bytes * beam.time_slices;
  insist(bytes == beam.frame_bytes,
         fmt::format("give beam '{}' the same average and time slices in every band", beam.name));
  return beam;
}

}  // namespace

Beam parse_beam(const std::string& text) {
  const std::size_t colon = text.find(':');
  const std::size_t comma = text.find(',');
  const std::string name = text.substr(0, colon);
  const auto fits = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '_' || letter == '+' || letter == '-';
  };
  // Hours and minutes have a colon between them too, so a name cannot be a number.
  insist(colon < comma && comma != std::string::npos && name.find_first_not_of("0123456789") != std::string::npos,
         fmt::format("'{}' is no beam; write NAME:RA,DEC", text));
  insist(name.size() <= 64 && std::ranges::all_of(name, fits),
         "a beam's name is up to 64 letters, digits, '_', '+' and '-'");
  const Direction towards = parse_direction(text.substr(colon + 1, comma - colon - 1), text.substr(comma + 1));
  insist(in_range({.centre = towards}),
         fmt::format("'{}' is no place; give right ascension, then declination, within 90 degrees", text));
  return {name, towards};
}

std::vector<BeamOutput> beams_in(const Graph& graph) {
  std::vector<BeamOutput> beams;
  for (const LogSpec& output : graph.outputs) {
    if (holds_beam(graph, output)) beams.push_back(read_beam(graph, output));
  }
  return beams;
}

Rounds BeamOutput::output_rounds(Rounds sampled, Round cell_rounds) const {
  return {lag + sampled.first / cell_rounds * cell_rounds,
          std::min(kForever, lag + divide_up(sampled.end, cell_rounds) * cell_rounds)};
}

Rounds rounds_of_products(const Graph& graph, Rounds sampled) {
  const auto correlator = Correlator::in(graph);
  const std::vector<BeamOutput> beams = beams_in(graph);
  Rounds rounds = correlator.output_rounds(sampled);
  if (beams.empty()) return rounds;
  const Round length = correlator.integration_rounds;
  const Round cell = correlator.transform.cell_rounds();
  const Round next = divide_up(sampled.first, length) * length;
  if (next >= sampled.end) rounds.end = 0;
  Round first = correlator.first_round_to_settle_by(sampled.first / cell * cell);
  for (const BeamOutput& beam : beams) {
    const Rounds own = beam.output_rounds(sampled, cell);
    first = std::min(first, own.first);
    rounds.end = std::max(rounds.end, own.end);
  }
  // The integration before the span must not come out whole, or two runs that take turns would both have it.
  if (correlator.begins < sampled.first)
    first = std::max(first, std::max(correlator.link_rounds(), correlator.first_round_to_settle_by(next - length)) + 1);
  rounds.first = std::min(rounds.first, first);
  return rounds;
}

std::optional<Round> first_round_of_products(const Graph& graph, Rounds sampled, Round begins) {
  const auto correlator = Correlator::in(graph);
  const std::vector<BeamOutput> beams = beams_in(graph);
  const Round cell = correlator.transform.cell_rounds();
  const bool is_too_late = !beams.empty() && first_settled_round(correlator, begins) > sampled.first;
  if (sampled.first == 0 || (begins > 0 && !is_too_late)) return std::nullopt;
  Round first = correlator.first_slice(divide_up(sampled.first, correlator.integration_rounds));
  for (const BeamOutput& beam : beams) first = std::min(first, beam.output_rounds(sampled, cell).first);
  return first;
}

Round first_settled_round(const Correlator& correlator, Round begins) {
  if (begins == 0) return 0;
  const Round cell = correlator.transform.cell_rounds();
  const Round spare = cell > 1 ? 1 : 0;  // That rounds_of_products() may take.
  return divide_up(begins + correlator.settling - spare, cell) * cell;
}

void check_beams(const Correlator& correlator) {
  for (const Beam& beam : correlator.beams) {
    const auto is_near = [&](const Scan& scan) {
      return scan.intent != Intent::idle && is_within(scan.centre, beam.towards, correlator.beam_reach_deg);
    };
    insist(std::ranges::any_of(correlator.scans, is_near),
           fmt::format("beam '{}' is over {:g} degrees from every field, so it could lose more than 2% of its power; "
                       "plan a scan that is nearer, or give other --channels: more, unless they are very narrow",
                       beam.name, correlator.beam_reach_deg));
  }
}

std::string beams_flagged_in(const Scan& scan, const Correlator& correlator) {
  std::vector<std::string> names;
  for (const Beam& beam : correlator.beams) {
    if (!is_within(scan.centre, beam.towards, correlator.beam_reach_deg)) names.push_back(beam.name);
  }
  if (names.empty() || scan.intent == Intent::idle) return "";
  return fmt::format("'{}' is over {:g} degrees from these beams, which are flagged meanwhile: {}", field_name(scan),
                     correlator.beam_reach_deg, fmt::join(names, ", "));
}

}  // namespace tidelock::radio
