#include "radio/cli/vdif_flags.hpp"

#include <cmath>

#include "cli/command.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/utc.hpp"

namespace tidelock::cli {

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
      app.add_option("--sample-rate", options.sample_rate, "Of one channel; by default, the correlator's")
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
  if (!radio::Correlator::is_in(graph)) return resolved;

  const auto correlator = radio::Correlator::in(graph);
  resolved.choice.real = correlator.real;
  if (correlator.flag_silent_s > 0) resolved.flag_silent = from_seconds(correlator.flag_silent_s);
  if (!resolved.start) resolved.start = correlator.observation.start;
  if (resolved.sample_rate == 0) resolved.samples_per_s = correlator.observation.bandwidth_hz;
  if (resolved.sample_rate == 0)
    resolved.sample_rate = std::llround(correlator.observation.bandwidth_hz * (correlator.real ? 2 : 1));
  return resolved;
}

}  // namespace tidelock::cli
