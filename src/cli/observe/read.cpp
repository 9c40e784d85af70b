#include <fcntl.h>
#include <fmt/format.h>

#include "cli/archive/archive_options.hpp"
#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cli/common/span_options.hpp"
#include "linux/cluster/cluster_reader.hpp"
#include "linux/cluster/kept_samples.hpp"
#include "linux/cluster/saved_observation.hpp"
#include "linux/disk/file_io.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  ClusterOptions cluster;
  ArchiveOptions archive;
  std::string output;
  SpanOptions span;
  bool follow = false;
  bool feed = false;
  bool kept = false;
};

void print(const Frames& frames) {
  constexpr std::size_t kWorthNoCopyBytes = 1024;
  if (frames.format.frame_bytes() >= kWorthNoCopyBytes) {
    Buffers parts;
    for (Round round = frames.first; round < frames.end(); ++round) parts.emplace_back(nullptr, frames.at(round));
    if (!write_all(STDOUT_FILENO, parts)) or_fail(-1, "write");
    return;
  }
  static std::vector<std::byte> bytes;
  bytes.clear();
  for (Round round = frames.first; round < frames.end(); ++round)
    bytes.insert(bytes.end(), frames.at(round).begin(), frames.at(round).end());
  write_fully(STDOUT_FILENO, bytes);
}

// A time is looked up in one run, which is then the one that is read.
Rounds resolve(const SpanOptions& span, ClusterLocation& cluster) {
  std::optional<ClientSession> session;
  std::unique_ptr<archive::SavedObservation> run;
  if (span.has_times()) {
    run = cluster.is_stopped() ? stored_observation(cluster.dir, cluster.run)
                               : served_observation(session.emplace(cluster.resolve().read_only()));
    cluster.run = {run->plan().name, run->plan().run};
  }
  const auto [from, to] = run ? span.resolve(run->plan(), run->graph()) : span.resolve({}, {});
  return {from.value_or(ClusterReader::kItsStart), to.value_or(kForever)};
}

// Where the log has nothing, it begins with flags: before a trim, and beyond the end of a feed that takes no input.
// So it begins at round 0, as `feed` does. It prints no flag in whose place a machine that is down may have a sample.
void print_with_kept(Options& options, Rounds rounds) {
  KeptSamples kept(options.cluster, options.output);
  const Plan& plan = kept.plan();
  const LogLayout& log = kept.layout();
  options.cluster.run = {plan.name, plan.run};
  const Round most = std::max<Round>(1, kLogBatchBytes / log.frame_bytes);
  Round next = rounds.first == ClusterReader::kItsStart ? 0 : rounds.first;
  std::uint64_t filled = 0;
  const std::string absent = kept.absent_holders();
  const auto lacks_holder = [&](Round round) {
    return Failure(fmt::format("{} may have samples from round {} on, and is down; start it, or `tidelock forget` it",
                               absent, round));
  };
  const auto print_up_to = [&](Round end, const Frames* logged) {
    for (Round count = 0; next < end; next += count) {
      count = std::min(most, end - next);
      std::vector<std::byte> frames(count * log.frame_bytes, std::byte{0x80});
      for (Round i = 0; logged != nullptr && i < count; ++i)
        std::ranges::copy(logged->at(next + i), &frames[i * log.frame_bytes]);
      filled += kept.fill(next, frames);
      const auto first_flag = absent.empty() ? frames.end() : std::ranges::find(frames, std::byte{0x80});
      const Round whole = static_cast<Round>(first_flag - frames.begin()) / log.frame_bytes;
      write_fully(STDOUT_FILENO, std::span(frames).first(whole * log.frame_bytes));
      if (whole < count) throw lacks_holder(next + whole);
    }
  };
  const RoundSet untrimmed = log.kept({next, rounds.end});
  if (!untrimmed.covers(Rounds{next, rounds.end}))
    fmt::print(stderr, "the log was trimmed up to round {}, so it has flags there for all that is not kept\n",
               log.trimmed);
  for (const Rounds part : untrimmed.runs()) {
    print_up_to(part.first, nullptr);
    ClusterReader reader(options.cluster, options.output, true, part, false);
    while (const auto frames = reader.next()) print_up_to(frames->end(), &*frames);
  }
  print_up_to(std::min(rounds.end, std::max(kept.end(), log.trimmed)), nullptr);
  const bool may_go_on = next < std::min(rounds.end, plan.options.rounds) && !kept.is_log_growing();
  if (may_go_on && !absent.empty()) throw lacks_holder(next);
  fmt::print(stderr, "{} bytes of kept samples took the place of flags\n", filled);
}

void print_from_archive(const Options& options) {
  const OpenArchive open(options.archive, Unvouched::confine);
  archive::ArchivedLog log = open.log(options.output, options.feed);
  const auto [from, to] = open.resolve(options.span);
  const Rounds rounds = log.choose(from, to);
  std::vector<std::byte> bytes;
  for (Round round = rounds.first; round < rounds.end; ++round) {
    const ByteView frame = log.at(round);
    bytes.insert(bytes.end(), frame.begin(), frame.end());
    if (bytes.size() < kLogBatchBytes && round + 1 < rounds.end) continue;
    write_fully(STDOUT_FILENO, bytes);
    bytes.clear();
  }
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  options->archive.add_instead_of_cluster(app);
  app.add_option("output", options->output, "The output")->required();
  options->span.add_to(app);
  auto* follow = app.add_flag("--follow", options->follow, "Wait for more, until --to or the end of the run")
                     ->excludes("--archive");
  auto* feed = app.add_flag("--feed", options->feed, "Read what an input node was fed, instead of an output");
  app.add_flag("--kept", options->kept, "With the samples that its receivers have kept, in the place of flags")
      ->needs(feed)
      ->excludes(follow)
      ->excludes("--archive");
  return [options] {
    fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kLogBatchBytes);
    if (!options->archive.folder.empty()) {
      print_from_archive(*options);
      return 0;
    }
    const Rounds rounds = resolve(options->span, options->cluster);
    if (options->kept) {
      print_with_kept(*options, rounds);
      return 0;
    }
    ClusterReader reader(options->cluster, options->output, options->feed, rounds, options->follow);
    while (const auto frames = reader.next()) print(*frames);
    return 0;
  };
}

const Command kCommand(Group::observe, "read", "Print an output's saved frames", define);

}  // namespace
}  // namespace tidelock::cli
