#include "radio/cli/product_flags.hpp"

#include "graph/graph_file.hpp"
#include "radio/correlator/fringes.hpp"

namespace tidelock::cli {

void ProductFlags::add_to(CLI::App& app) {
  app.add_option("--channels", channels, "A power of two, up to 32768; a new array has 128");
  app.add_option("--zoom", zoom_hz, "Spend them all on this part of the band, in Hz")
      ->delimiter(',')
      ->expected(2)
      ->type_name("LOW,HIGH");
  app.add_option("--taps", taps, "Of the polyphase filter; a new array has 4");
  app.add_option("--integration", integration,
                 "In rounds, a multiple of 8, or about so long, as 0.5s; a new array has 20000")
      ->type_name("ROUNDS|TIME");
  app.add_option("--beam", beams, "Add the antennas up for this place, and save the power as output NAME")
      ->type_name("NAME:RA,DEC")
      ->allow_extra_args(false);
  app.add_option("--beam-average", beam_average,
                 "Spectra in each sample of a beam, up to 16; by default, a round's worth")
      ->needs("--beam");
  // Takes carriers and bursts out of the sums. Off, since it also takes out a little noise, and a bright pulse. Turn it
  // on at a site with interference. See journal/observatory/spectral-kurtosis.md.
  app.add_option("--flag-kurtosis", kurtosis_sigmas,
                 "Flag carriers and bursts, and so narrow lines and bright pulses too; 4 is usual, and 0 is never")
      ->type_name("SIGMAS")
      ->check((CLI::Range(2.0, 10.0) | CLI::IsMember({"0"})).description(""));
  app.add_option("--keep-line", kept_lines, "Frequencies that it leaves alone, in Hz. Repeat it for each line")
      ->type_name("LOW,HIGH")
      ->allow_extra_args(false);
  processor.add_to(app);
}

void ProductFlags::apply(radio::Design& design) const {
  design.channels = channels.value_or(design.channels);
  if (!zoom_hz.empty()) design.zoom = {zoom_hz[0], zoom_hz[1]};
  design.taps = taps.value_or(design.taps);
  if (integration.empty()) {
    design.integration = design.transform().nearest_integration(static_cast<double>(design.integration));
  } else if (integration.ends_with('s')) {
    const bool is_ms = integration.ends_with("ms");
    const auto number = radio::number_in<double>(integration.substr(0, integration.size() - (is_ms ? 2 : 1)));
    radio::insist(number > 0 && number <= 1e6, "give an integration of more than 0 s, and at most some hours");
    design.integration = design.transform().nearest_integration(number / (is_ms ? 1000 : 1) / design.round_seconds());
  } else {
    design.integration = radio::number_in<Round>(integration);
  }
  for (const std::string& text : beams) design.beams.push_back(radio::parse_beam(text));
  design.beam_average = beam_average;
  design.kurtosis_sigmas = kurtosis_sigmas.value_or(design.kurtosis_sigmas);
  if (kurtosis_sigmas || !kept_lines.empty()) design.lacks_its_lines = false;
  if (!kept_lines.empty()) design.kept_lines_hz.clear();
  for (const std::string& range : kept_lines) {
    const std::size_t comma = range.find(',');
    radio::insist(comma != std::string::npos, fmt::format("write --keep-line {} as LOW,HIGH, in Hz", range));
    radio::insist(design.kurtosis_sigmas != 0, "--keep-line is for --flag-kurtosis, without which every line is kept");
    design.kept_lines_hz.push_back(radio::number_in<double>(range.substr(0, comma)));
    design.kept_lines_hz.push_back(radio::number_in<double>(range.substr(comma + 1)));
  }
  design.processor = processor.value();
}

Graph ProductFlags::write(radio::Design design, const Catalog& catalog) const {
  Graph graph = parse_graph(radio::write_graph(design), "the graph", catalog);
  design.moving_window = radio::needs_moving_window(radio::Correlator::in(graph));
  if (design.moving_window) graph = parse_graph(radio::write_graph(design), "the graph", catalog);
  const auto correlator = radio::Correlator::in(graph);
  radio::check_fringes(correlator);
  radio::check_beams(correlator);
  for (const radio::Scan& scan : correlator.scans) {
    if (const std::string far = radio::beams_flagged_in(scan, correlator); !far.empty())
      fmt::print(stderr, "{}\n", far);
  }
  if (design.zoom) {
    fmt::print(stderr, "{} channels of {} Hz, from {} to {} Hz\n", design.channels, correlator.channel_width_hz(),
               correlator.channel_hz(0), correlator.channel_hz(design.channels - 1));
  }
  return graph;
}

}  // namespace tidelock::cli
