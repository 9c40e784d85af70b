// The RUN OPTIONS that `run` and `submit` share.
#pragma once

#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/command_line.hpp"
#include "client/run_wishes.hpp"
#include "graph/expiry.hpp"

namespace tidelock::cli {

// Not when the file is read, since an archive's graph must open whatever its sources were. Throws BadInput.
inline void check_standbys(const Graph& graph, const SourcesByFeed& sources) {
  for (const auto& [feed, source] : sources) {
    if (source.kind == SourceKind::receiver || !source.standby) continue;
    throw BadInput(fmt::format(
        "feed {} has a standby, and only a receiver can; if its command runs `tidelock receive`, write `receiver =` "
        "for `source =`, and otherwise add `standby = false`",
        graph.log(feed).name));
  }
}

inline double parse_rate(const std::string& text) {
  double per_s = 0;
  if (text == "max" || (CLI::detail::lexical_cast(text, per_s) && per_s > 0 && per_s < 1e12)) return per_s;
  throw BadInput("--rate must be a positive number of rounds per second, or max");
}

// Must stay where it is from add_to() until the options are parsed.
struct RunFlags {
  RunOptions options;
  std::string name;
  RunWishes wishes;

  void add_to(CLI::App& app) {
    app.add_option("--name", name, "The run's name; one that exists goes on with its options (default: the graph's)")
        ->type_name("RUN");
    app.add_option("--rounds", options.rounds, "End once every output has saved this many rounds")->check(is_round());
    app.add_option_function<std::string>(
           "--rate", [this](const std::string& text) { wishes.rate = parse_rate(text); },
           "Rounds per second, or max (default: the graph's)")
        ->type_name("R|max");
    // Takes the correlator from 3 s to what is asked. Off, since the reader then sees every stumble that is longer, and
    // the rate has yet to be shown to hold on many machines. Give it when somebody acts on the output as it comes. See
    // journal/clocks/resting-low.md.
    app.add_option("--latency", wishes.latency_s,
                   "From a feed to the reader; it changes no byte (default: as the links' delays give)")
        ->type_name("SECONDS");
    // `greedy` used 6 to 10% less CPU on a chain, and is 3 to 10% faster where clocks steer. It is not the default,
    // since it leaves links no slack; choose it when only the rate counts. `barrier` gains nothing, is about 50 times
    // slower, and is for comparisons. See journal/clocks/when-clocks-coast.md.
    app.add_option_function<std::string>(
           "--pacing", [this](const std::string& word) { wishes.pacing = kPacings.at(word); },
           "How nodes keep time (default: elastic)")
        ->check(CLI::IsMember(kPacings));
    app.add_option("--synthetic", options.synthetic, "Feed every input node with noise from this seed")
        ->type_name("SEED");
    // Spares the rewind that it takes to draw feeds to their senders; that gain was not measured. Off, since 64 feeds
    // that entered at the wrong machines ran at half the rate. Turn it on if senders come and go on the agents' hosts.
    // See journal/observatory/drawing-heads.md.
    app.add_flag_function(
        "--fixed-heads", [this](std::int64_t count) { wishes.fixed_heads = count > 0; },
        "Do not move a feed to the machine that its sender runs on");
    // Bounds the disk that a run takes. Off, since it deletes input that cannot be had again, and deleting slows the
    // disk: 99% of input was acknowledged in 30 to 47 ms, against 17 to 70 without. Turn it on for a run that would
    // outgrow its disks. See journal/frames/live-tier.md.
    app.add_option("--retain", wishes.retain, "Delete all but the latest N rounds of input and output (default: all)")
        ->type_name("N|all")
        ->check(is_round())
        ->transform([](const std::string& text) { return text == "all" ? std::to_string(kForever) : text; });
    app.add_option("--bridge", wishes.bridge_s,
                   "Keep room for receivers to wait so long, such as 90s, 30m or 2h (default: an hour, or a tenth of "
                   "the free disk)")
        ->check(CLI::Range(1, 1'000'000'000).description(""))
        ->transform(CLI::AsNumberWithUnit(std::map<std::string, std::uint32_t>{{"s", 1}, {"m", 60}, {"h", 3600}})
                        .description(""))
        ->type_name("TIME");
    app.add_option("--checkpoint-every", wishes.stride,
                   "Keep a checkpoint for audits every N rounds (default: about 1 s)")
        ->type_name("N")
        ->check(CLI::Range(Round{1}, kLongestStride));
  }

  // What is left out is as in `own`, if that is given. Throws BadInput, also for a run that would outlast its graph
  // once `amend` has had its say.
  RunOptions resolve(const Graph& graph, const std::optional<RunOptions>& own,
                     const std::function<void(RunOptions&)>& amend = nullptr) const {
    const RunOptions resolved = (own ? wishes.or_those_of(*own, graph) : wishes).applied_to(options, graph, amend);
    if (!resolved.synthetic) check_standbys(graph, resolved.sources);
    check_expiry(graph, resolved.rounds, resolved.retain != kForever);
    return resolved;
  }

  // Of what the user may not expect.
  void warn(const Graph& graph, const RunOptions& resolved) const {
    if (const auto expiry = expiry_of(graph, resolved.rounds)) fmt::print(stderr, "{}\n", expiry->warning);
    if (!wishes.retain && resolved.retain != kForever)
      fmt::print(stderr, "it goes on with --retain {}; to delete no more, give --retain all\n", resolved.retain);
  }
};

}  // namespace tidelock::cli
