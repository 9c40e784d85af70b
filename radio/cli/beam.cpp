#include <unistd.h>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/span_options.hpp"
#include "core/suggest.hpp"
#include "linux/cluster/cluster_reader.hpp"
#include "linux/cluster/described_run.hpp"
#include "radio/correlator/sigproc.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  std::string beam;
  SpanOptions span;
  bool follow = false;
  bool fill_flagged = false;
  bool allow_saturated = false;
  std::size_t average = 1;
};

radio::BeamOutput find_beam(const Graph& graph, const std::string& name) {
  std::vector<std::string> names;
  for (const radio::BeamOutput& beam : radio::beams_in(graph)) {
    if (beam.name == name) return beam;
    names.push_back(beam.name);
  }
  throw BadInput(
      fmt::format("the run has no beam '{}'; {}", name,
                  names.empty() ? "`correlator --beam` and `recorrelate --beam` make them" : suggest(name, names)));
}

std::string describe_saturation(const radio::SigprocWriter& writer, const radio::Correlator& correlator) {
  const radio::SigprocWriter::Saturation& seen = writer.saturation();
  return fmt::format(
      "{} of the file's values were saturated, and so are too small: in samples {} to {}, from {} to {} MHz",
      seen.values, seen.first_time, seen.last_time, correlator.channel_hz(seen.first_channel) / 1e6,
      correlator.channel_hz(seen.last_channel) / 1e6);
}

int write_filterbank(const Options& options) {
  radio::insist(isatty(STDOUT_FILENO) == 0, fmt::format("the file is binary; add > {}.fil", options.beam));
  ClusterLocation cluster = options.cluster;
  const DescribedRun run = DescribedRun::at(cluster);
  const radio::BeamOutput beam = find_beam(run.graph, options.beam);
  const auto correlator = radio::Correlator::in(run.graph);

  // The span is that of the antennas' samples.
  const auto [from, to] = options.span.resolve(run.plan, run.graph);
  const Round cell = correlator.transform.cell_rounds();
  const RunOptions& begun = run.plan.options;
  const Round settled = radio::first_settled_round(correlator, std::max(begun.begins(), begun.late_start().cut));
  radio::insist(
      from.value_or(settled) >= settled,
      fmt::format("the beam starts at round {} of the antennas, where the run began; give that as --from", settled));
  Rounds rounds =
      beam.output_rounds({from.value_or(std::max(correlator.begins, settled)), to.value_or(kForever)}, cell);
  if (!from) rounds.first = std::max(rounds.first, run.first_kept(beam.name));
  const Rounds kept = run.kept_from(beam.name, rounds.first);
  radio::insist(rounds.end <= kept.end,
                fmt::format("the beam is pinned only for the antennas' rounds up to {}; give that as --to",
                            (std::max(kept.end, beam.lag) - beam.lag) / cell * cell));
  radio::SigprocWriter writer(correlator, beam, options.average, options.fill_flagged);
  ClusterReader reader(cluster, beam.name, false, rounds, options.follow);
  if (!from) reader.begin_with_what_is_kept();
  for (std::vector<std::byte> bytes; const auto frames = reader.next(); bytes.clear()) {
    for (Round round = frames->first; round < frames->end(); ++round) writer.add(frames->at(round), bytes);
    write_fully(STDOUT_FILENO, bytes);
    rounds.first = frames->end();
  }
  radio::insist(writer.times() > 0, "the beam has no whole sample in that span");
  const std::size_t channels = correlator.transform.kept;
  fmt::print(stderr, "{}: {} samples of {:g} s in {} channels; {:.2f}% were flagged, and stand at {}\n", beam.name,
             writer.times(), writer.sample_seconds(), channels,
             100 * static_cast<double>(writer.flagged_values()) / static_cast<double>(writer.times() * channels),
             options.fill_flagged ? "their channel's mean" : "0");
  if (writer.saturation().values > 0) {
    const std::string where = describe_saturation(writer, correlator);
    if (!options.allow_saturated)
      throw Failure(where + "; correlate them with a lower gain, or give --allow-saturated");
    fmt::print(stderr, "{}\n", where);
  }
  if (to && !rounds.empty()) {
    throw Failure(fmt::format("the file ends with the antennas' round {}, since no more of the beam is saved{}",
                              rounds.first - beam.lag - 1,
                              options.follow || run.plan.ended() ? "" : "; --follow waits for it"));
  }
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("beam", options->beam, "Its name, as given to `correlator --beam`")->required();
  options->span.add_to(app);
  app.add_flag("--follow", options->follow, "Wait for more, until --to or the end of the run");
  app.add_option("--average", options->average, "Write the mean of every N samples")
      ->type_name("N")
      ->check(CLI::Range(1, 1 << 30));
  app.add_flag("--fill-flagged", options->fill_flagged,
               "Write a flagged value as its channel's mean so far, and not as 0");
  app.add_flag("--allow-saturated", options->allow_saturated,
               "Succeed even if saturation has made some values too small");
  return [options] { return write_filterbank(*options); };
}

const Command kCommand(Group::radio, "beam", "Print a tied-array beam as a SIGPROC filterbank file", define);

}  // namespace
}  // namespace tidelock::cli
