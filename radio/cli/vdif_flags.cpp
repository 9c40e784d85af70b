#include "radio/cli/vdif_flags.hpp"

#include <fmt/format.h>

#include <cmath>

#include "cli/command.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/utc.hpp"

namespace tidelock::cli {
namespace {

void check_options_for_spectra(const radio::VdifChoice& choice) {
  if (choice.lower_sideband == true || choice.band_edge) {
    throw BadInput(
        "--sideband lower and --band-edge are for voltages, and the graph is --channelised; have the spectra sent in "
        "rising order of frequency, or put them in that order with a packet plugin");
  }
}

}  // namespace

void take_rate_of_graph(radio::VdifOptions& stream, double samples_per_s) {
  const std::uint64_t rate = std::llround(samples_per_s * (stream.choice.real == true ? 2 : 1));
  if (stream.sample_rate != 0 && stream.sample_rate != rate) {
    throw BadInput(fmt::format(
        "--sample-rate {} contradicts the graph, which counts {} samples a second; leave it out, or write the "
        "correlator with another --bandwidth. Spectra must come as the samples of one VDIF channel",
        stream.sample_rate, rate));
  }
  stream.sample_rate = rate;
  stream.samples_per_s = samples_per_s;
}

CLI::Validator as_whole_hertz() {
  const auto rewrite = [](std::string& text) {
    double hertz = 0;
    if (!CLI::detail::lexical_cast(text, hertz) || hertz < 0 || hertz > 1e15 || hertz != std::floor(hertz))
      return text + " is no whole number of samples a second";
    text = std::to_string(std::llround(hertz));
    return std::string();
  };
  return {rewrite, ""};
}

std::vector<CLI::Option*> VdifFlags::add_to(CLI::App& app) {
  return {
      app.add_option("--thread", options.choice.thread, "The VDIF thread to take")->capture_default_str(),
      app.add_option("--channel", options.choice.channel, "The channel of that thread to take")->capture_default_str(),
      app.add_flag("--twos-complement", options.choice.twos_complement, "The samples are not offset binary"),
      app.add_flag("--symmetric", options.choice.symmetric, "With 4 bits, zero lies between codes 7 and 8, not at 8"),
      app.add_option_function<std::string>(
             "--sideband", [this](const std::string& side) { options.choice.lower_sideband = side == "lower"; },
             "upper, or lower to turn the spectrum over")
          ->check(CLI::IsMember({"upper", "lower"}).description("")),
      app.add_flag("--band-edge", options.choice.band_edge,
                   "Complex samples have zero frequency at the edge of the band, not in its middle"),
      app.add_flag("--trust-coding", options.choice.trusts_coding, "The coding is right, however the samples look"),
      app.add_flag("--trust-rate", options.trusts_rate, "The sample rate is right, wherever the frame numbers end"),
      app.add_flag("--ignore-extended", options.choice.ignore_extended,
                   "The extended headers are wrong; do not read them"),
      app.add_option("--sample-rate", options.sample_rate, "Of one channel, if no correlator says")
          ->transform(as_whole_hertz()),
      app.add_option("--start", start, "When round 0 was sampled, in UTC; by default, the correlator's start"),
      app.add_option("--until", options.until, "Stop before this round, and flag up to it if the stream ends first")
          ->check(is_round()),
      app.add_option("--max-gap", options.max_gap_s, "Refuse a jump in time of more seconds than this")
          ->capture_default_str()};
}

radio::VdifOptions VdifFlags::resolve(const Graph& graph, Round from, std::size_t round_bytes) const {
  radio::VdifOptions resolved = options;
  resolved.from = from;
  resolved.round_bytes = round_bytes;
  resolved.shape = board.resolve(graph);
  if (!start.empty()) resolved.start = radio::parse_utc(start);
  if (is_source_of_spectra()) check_options_for_spectra(options.choice);
  if (!radio::Correlator::is_in(graph)) return resolved;

  const auto correlator = radio::Correlator::in(graph);
  resolved.choice.real = correlator.real;
  if (correlator.flag_silent_s > 0) resolved.flag_silent = from_seconds(correlator.flag_silent_s);
  if (!resolved.start) resolved.start = correlator.observation.start;
  if (correlator.is_channelised) check_options_for_spectra(options.choice);
  take_rate_of_graph(resolved, correlator.observation.bandwidth_hz);
  return resolved;
}

}  // namespace tidelock::cli
