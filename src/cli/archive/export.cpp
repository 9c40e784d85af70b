#include "archive/export.hpp"

#include <fmt/format.h>

#include "archive/left_out.hpp"
#include "archive/piece_dealer.hpp"
#include "cli/archive/archive_options.hpp"
#include "cli/archive/export_follower.hpp"
#include "cli/archive/export_progress.hpp"
#include "cli/archive/leased_pin.hpp"
#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "cluster/sample_holders.hpp"
#include "cluster/versions.hpp"
#include "coordinator/runs/guests.hpp"
#include "linux/archive/export_notes.hpp"
#include "linux/archive/worker_process.hpp"
#include "linux/cluster/saved_observation.hpp"
#include "linux/disk/stored_plans.hpp"
#include "linux/graph/known_code.hpp"
#include "linux/graph/needed_libraries.hpp"
#include "linux/graph/stage_code.hpp"
#include "linux/os/cores.hpp"

namespace tidelock::cli {
namespace {

using namespace archive;

constexpr unsigned kMostWorkersHere = 8;

struct Options {
  ClusterOptions cluster;
  std::string folder;
  SpanOptions span;
  std::vector<std::string> to;
  std::vector<std::string> libraries_left_out;
  std::string signing_key;
  unsigned checkpoints = 3;
  bool quick = false;
  bool trust_code = false;
  bool scatter = false;
  bool only_outputs = false;
  bool follow = false;
  std::string every = "1m";
  std::string then;
  unsigned workers = 2;
  std::size_t piece_mib = kPieceBytes / kMiB;
  Round whole_from = 0;  // Of a follower; see plan_copy().
};

// `--to` ends the span, as in every command, and may also name the folder. Whatever begins like a number is meant for a
// round or a time, even if it is mistyped.
void sort_out_to(Options& options) {
  for (const std::string& value : options.to) {
    const bool is_end = value.empty() || value.find_first_of("0123456789+-") == 0;
    std::string& target = is_end ? options.span.to : options.folder;
    if (!target.empty())
      throw BadInput(
          fmt::format("both {} and {} are given as {}", target, value, is_end ? "the span's end" : "the folder"));
    target = value;
  }
  if (options.folder.empty()) throw BadInput("the archive needs a folder: tidelock export FOLDER [--from R] [--to R]");
  if (options.folder.find("://") != std::string::npos)
    throw BadInput(options.folder + " is a URL, and an archive is a folder; export to one, and copy that there");
}

class Export {
 public:
  explicit Export(const Options& options)
      : options_(options),
        access_(options.cluster.resolve()),
        session_(access_),
        is_served_(!options.cluster.is_stopped()),
        observation_(is_served_ ? served_observation(session_) : stored_observation(access_.dir, access_.run)),
        key_(SigningKey::load(options.signing_key)),
        folder_(std::filesystem::absolute(options.folder)),
        notes_(options.folder, key_) {
    if (options.scatter && !may_order()) throw BadInput("--scatter needs a cluster that is running, and its full key");
    if (const auto& rerun = observation_->plan().options.rerun)
      throw BadInput(
          fmt::format("run {} has no input of its own; export run {}", observation_->plan().name, rerun->source_name));
    if (observation_->plan().awaits_comparison()) {
      throw BadInput(fmt::format(
          "the outputs of run {} have not been found identical to its archive's; finish its `tidelock import` first",
          observation_->plan().name));
    }
    // The graph is fetched while the cluster is surely there.
    contents_ = contents_for(observation_->graph(), options.only_outputs);
    check_libraries();
  }

  int run() {
    const auto [from, end] = options_.span.resolve_with_results(observation_->plan(), observation_->graph());
    const Span span{from, end.value_or(kForever)};
    if (!notes_.plan()) make_plan(span);
    if (plan().run != observation_->plan().run || plan().asked != span || plan().contents != contents_) {
      throw BadInput(options_.folder +
                     " holds an unfinished export of another run or span; ask for that again to "
                     "finish it, or choose a new folder");
    }
    check_history(observation_->plan());
    if (span == Span{}) left_out_ = what_is_left_out();
    left_out_ += contents_ == Contents::outputs ? "not in it: the input, without which it cannot be audited\n"
                                                : feeds_left_out();
    pieces_ = plan().pieces();
    if (span == Span{}) left_out_ += samples_left_out(observation_->plan());
    write_pieces([&](std::size_t piece) { return !notes_.written().contains(piece); });
    if (!options_.scatter) return finish();
    fmt::print(stderr, "each machine has its pieces in {}; gather them here, and run this again without --scatter\n",
               folder_.path().string());
    return 0;
  }

 private:
  const ExportPlan& plan() const { return *notes_.plan(); }

  bool is_whole() const { return contents_ == Contents::everything; }
  Round first_of_every_log() const {
    Round first = 0;
    for (const Series& log : plan().logs) first = std::max(first, log.rounds().empty() ? 0 : log.first);
    return first;
  }

  Round first_of_any_log() const {
    Round first = plan().end;
    for (const Series& log : plan().logs) first = std::min(first, log.rounds().empty() ? first : log.first);
    return first;
  }
  bool needs_host() const { return observation_->plan().options.guest && contents_ != Contents::outputs; }
  std::optional<LogId> log_to_pin() const { return oldest_log(observation_->plan(), contents_); }

  bool may_order() const { return is_served_ && access_.key.may_write(); }

  // This process holds the signing key, and whoever has broken into a cluster chooses the code of its runs.
  bool may_run_again() const { return is_whole() && !options_.quick && (options_.trust_code || !has_foreign_code()); }
  bool has_foreign_code() const {
    return !observation_->graph().plugins.empty() || !is_own_code(observation_->graph().built_in);
  }

  // Trimming is held off before the rounds are chosen, or it could overtake the choice.
  void make_plan(const Span& span) {
    if (may_order() && needs_host()) {
      session_.of_host().await_observation();
      host_pin_ = LeasedPin::from(session_.of_host(), std::nullopt, span.end);
    }
    if (may_order()) pin_ = LeasedPin::from(session_, span.from, span.end, log_to_pin());
    const bool trims = observation_->plan().options.retain != kForever && !observation_->plan().ended();
    const std::size_t piece_bytes = options_.piece_mib * kMiB;
    ExportPlan plan =
        is_whole() ? plan_export(*observation_, folder_, span, pin_ && trims ? pin_->held().first : 0, piece_bytes)
                   : plan_copy(*observation_, contents_, span, pin_ ? pin_->span().first : 0, options_.whole_from,
                               piece_bytes);
    if (is_whole() && (!may_run_again() || is_large(plan.logs))) plan.stride = observation_->plan().stride;
    plan.history = observation_->plan();
    plan.history.peaks = {};
    notes_.note(plan);
  }

  // This command's own view keeps to the history that it first saw, but a worker reads whichever it finds.
  Plan present_plan(const std::string& name, RunId run) const {
    ClusterAccess access = access_.read_only();
    access.run = {name, run};
    for (;;) {
      if (options_.cluster.is_stopped()) return stored_plan(access.dir, access.run);
      try {
        ClientSession fresh(access);
        fresh.await_observation();
        return fresh.view().plan();
      } catch (const Failure&) {
        if (!options_.cluster.is_stopped()) throw;
      }
    }
  }

  void check_host(const Plan& guest) const {
    const Plan host = present_plan(guest.options.guest->host_name, guest.options.guest->host);
    if (const std::string reason = why_input_is_in_doubt(guest, host); !reason.empty()) throw BadInput(reason);
  }

  void check_history(const Plan& now) const {
    if (needs_host()) check_host(now);
    const std::vector<Round> ends = common_input(plan().history, now);
    for (LogId feed = 0; feed < ends.size(); ++feed) {
      if (ends[feed] >= plan().logs.at(feed).rounds().end) continue;
      throw BadInput(options_.folder +
                     " holds an unfinished export of another version of this run; choose a new folder");
    }
  }

  void pin_host(Round first) {
    session_.of_host().await_observation();
    try {
      host_pin_ = std::make_unique<LeasedPin>(session_.of_host(), Rounds{first, plan().end});
    } catch (const BadInput&) {  // Some feed has been trimmed, which need not be one that is shared.
    }
  }

  // The first pin also holds what the run has yet to make.
  void pin_what_is_left(Round first) {
    if (!may_order()) return;
    if (needs_host()) pin_host(first);
    if (is_whole()) first = std::max(first, first_of_every_log());
    const Rounds left{pin_ ? pin_->span().first : first, plan().end};
    try {
      if (!left.empty() && (!pin_ || pin_->span() != left))
        pin_ = std::make_unique<LeasedPin>(session_, left, log_to_pin());
    } catch (const BadInput&) {  // It was trimmed while nobody was exporting. Reading will say what is missing.
    }
  }

  void write_pieces(const std::function<bool(std::size_t)>& is_wanted) {
    std::set<std::size_t> wanted;
    for (std::size_t i = 0; i < pieces_.size(); ++i) {
      if (is_wanted(i)) wanted.insert(i);
    }
    if (!wanted.empty()) deal_out(wanted);
    pin_.reset();
    host_pin_.reset();
  }

  void deal_out(const std::set<std::size_t>& wanted) {
    pin_what_is_left(pieces_[*wanted.begin()].first);
    const std::string proof = fmt::format("{}/{:016x}", kUnfinishedPath, session_.loop().random());
    folder_.write(proof, {});

    WorkerProcesses processes(session_.loop(), cluster_arguments(options_.cluster));
    Workers workers(session_.loop(),
                    {options_.scatter ? Job::Kind::scatter : Job::Kind::write, plan().run, folder_.path(), proof});
    PieceDealer dealer(workers, observation_->plan(), pieces_, wanted);
    ExportProgress progress(session_.loop(), observation_->plan(), pieces_, wanted);
    workers.on_unable = [&](const Workers::Worker& worker, const std::string& why) {
      progress.unable(worker.machine, why);
    };
    dealer.on_written = [&](std::size_t piece, const Written& written, MachineId by) {
      notes_.note(piece, written);
      sound_[piece] = written;
      progress.written(pieces_[piece], by);
      if (dealer.finished()) session_.loop().stop();
    };
    const bool large = is_large(plan().logs);
    if ((large || options_.scatter) && may_order()) workers.add_machines(options_.workers, session_.view());
    workers.add_here(large ? std::clamp<unsigned>(usable_cores(), 2, kMostWorkersHere) : 1,
                     [&] { return processes.start(); });
    session_.run_until([&] { return dealer.finished(); });
    if (large) progress.sum_up();
  }

  // What an earlier command wrote has since been copied, or has lain about. Says how many pieces are as they were.
  std::size_t read_back() {
    std::vector<std::pair<std::size_t, Written>> earlier;
    for (const auto& entry : notes_.written()) {
      if (!sound_.contains(entry.first)) earlier.emplace_back(entry);
    }
    if (earlier.empty()) return 0;
    std::vector<std::uint8_t> matches(earlier.size());
    const Plan& run = observation_->plan();
    all_cores(earlier.size())(earlier.size(), [&](std::size_t i) {
      matches[i] = has_piece(folder_, run, pieces_.at(earlier[i].first), earlier[i].second) ? 1 : 0;
    });
    for (std::size_t i = 0; i < earlier.size(); ++i) {
      if (matches[i] != 0) sound_.insert(earlier[i]);
    }
    return std::ranges::count(matches, 1);
  }

  int finish() {
    const std::size_t kept = read_back();
    write_pieces([&](std::size_t piece) { return !sound_.contains(piece); });
    if (!has_records(folder_, plan().first)) rewrite_start(*observation_, folder_, plan());
    check_history(present_plan(observation_->plan().name, plan().run));
    Archive archive = assemble(*observation_, folder_, plan(), sound_);
    const Graph& graph = observation_->graph();
    archive.vouch_for(code_to_vouch_for(graph, options_.trust_code));
    check_for_strays(archive.manifest());
    archive.commit(key_.signer());
    const std::optional<Verdict> verdict =
        plan().stride != 0 || !may_run_again() ? std::nullopt : std::optional(run_again(archive));
    // While the notes are there, a follower takes the span for unfinished, and checks it again.
    if (!options_.follow || !verdict || verdict->is_identical()) notes_.discard();
    if (verdict && verdict->is_different()) {
      throw FailedCheck(
          fmt::format("the archive is written, but running it again gives other bytes: {}; see `tidelock "
                      "verify-stage`",
                      verdict->reason()));
    }
    if (verdict && !verdict->is_identical())
      throw FailedCheck("the archive is written, but running it again " + verdict->headline());
    fmt::print(stderr, "{}: rounds {} up to {} are in {}\n", archive.manifest().name,
               is_whole() ? first_round(archive.manifest(), graph, plan().start()) : first_of_any_log(), plan().end,
               options_.folder);
    fmt::print(stderr, "signed: {} pieces that were hashed as they were written, and {} that were read back\n{}",
               sound_.size() - kept, kept,
               verdict      ? verdict->grounds()
               : is_whole() ? "it has not been run again; `tidelock audit` does that\n"
                            : "");
    if (archive.manifest().vouched->size() < graph.built_in.size() + graph.plugins.size()) {
      fmt::print(stderr,
                 "it has code that you did not submit, and says that you do not vouch for that: `audit` confines it, "
                 "and all else needs --trust-code\n");
    }
    fmt::print(stderr, "{}", left_out_);
    fmt::print("{}\n", archive.sha256());
    return 0;
  }

  // Pieces of an earlier export may have been gathered with this one's. An audit would refuse them.
  void check_for_strays(const Manifest& manifest) const {
    const std::vector<std::filesystem::path> strays = unlisted_files(folder_.path(), manifest);
    for (const std::filesystem::path& path : strays) fmt::print(stderr, "{}\n", path.string());
    if (!strays.empty()) throw BadInput("those files are no part of this export; take them out, and run it again");
  }

  // No archive can hold them, and without them it can never be audited.
  void check_libraries() const {
    for (const Plugin& plugin : observation_->graph().plugins) {
      for (const std::string& library : needed_libraries(plugin.code.view())) {
        if (std::ranges::count(options_.libraries_left_out, library) > 0) continue;
        throw BadInput(
            fmt::format("plugin {0} needs {1}, so the archive cannot be audited where that is missing; keep a copy of "
                        "it beside the archive, and give --without-library {1}",
                        plugin.name, library));
      }
    }
  }

  std::string feeds_left_out() const {
    const std::optional<Guest> guest = observation_->plan().options.guest;
    if (!guest) return {};
    std::vector<std::string> names;
    for (const LogLayout& log : present_plan(guest->host_name, guest->host).logs) {
      if (log.is_feed && !guest->follows(log.name) &&
          observation_->graph().feeds.end() == std::ranges::find(observation_->graph().feeds, log.name, &LogSpec::name))
        names.push_back(log.name);
    }
    if (names.empty()) return {};
    return fmt::format("not in it: these feeds of run {}, which its own archive would have: {}\n", guest->host_name,
                       fmt::join(names, ", "));
  }

  std::string what_is_left_out() const {
    std::vector<Rounds> archived;
    for (const Series& log : plan().logs) archived.push_back(log.rounds());
    return left_out_before(observation_->plan(), contents_, archived) +
           (is_whole() ? left_out_after(*observation_, contents_, archived) : "");
  }

  // If it differs, the manifest on disk knows nothing of what this added.
  Verdict run_again(Archive& written) {
    const Graph& graph = observation_->graph();
    const Plan& run = observation_->plan();
    // A stage that has failed did so in a round that the outputs have passed, and do not need.
    std::vector<Round> ends;
    for (NodeId node = 0; node < graph.nodes.size() && !run.failed(); ++node)
      ends.push_back(run.options.replay ? run.options.replay->end_of(node) : kForever);
    if (run.ended() && !run.failed()) {  // Perhaps before such crashes had failed it.
      ends = recorded_ends(written, graph, plan().start(), plan().end);
      for (NodeId node = 0; node < std::min(ends.size(), run.furthest.size()); ++node)
        ends[node] = std::max(ends[node], std::min(run.furthest[node], plan().end));
      ends = rounds_needed(graph, ends);
    }
    archive::Rerun rerun(written, graph, stages_of(graph.built_in, graph.plugins), plan().start(), kForever,
                         all_cores(graph.nodes.size()), ends);
    Verdict verdict = trace(written, graph, rerun, options_.checkpoints);
    if (verdict.is_identical()) written.commit(key_.signer());
    return verdict;
  }

  const Options& options_;
  ClusterAccess access_;
  ClientSession session_;
  bool is_served_;
  std::unique_ptr<SavedObservation> observation_;
  SigningKey key_;
  ArchiveFolder folder_;
  ExportNotes notes_;
  Contents contents_ = Contents::everything;
  std::unique_ptr<LeasedPin> pin_;
  std::unique_ptr<LeasedPin> host_pin_;
  std::vector<Piece> pieces_;
  std::string left_out_;
  std::map<std::size_t, Written> sound_;  // Written or read back by this command. Nothing else is signed.
};

void export_each_span(const Options& options) {
  const auto write = [&](const ClusterLocation& cluster, const std::filesystem::path& folder, Rounds span,
                         Round whole_from) {
    Options own = options;
    own.cluster.run = cluster.run;
    own.folder = folder;
    own.whole_from = whole_from;
    own.span = {std::to_string(span.first), std::to_string(span.end)};
    Export(own).run();
  };
  follow({options.cluster, options.folder, options.span, options.every, options.then, options.only_outputs, write});
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("folder", options->folder, "A new folder for the archive");
  app.add_option("--from", options->span.from, "The first round, or its time; it starts at the checkpoint before")
      ->type_name("R|UTC");
  app.add_option("--to", options->to,
                 "The round or time to stop before (default: all that is saved); or the folder, unless that begins "
                 "with a digit")
      ->type_name("R|UTC")
      ->allow_extra_args(false);
  app.add_option("--until,--rounds", options->span.to, "The same as --to with a round or time")->type_name("R|UTC");
  app.add_option("--sign", options->signing_key, "The key to sign it with (default: this user's own)")
      ->type_name("FILE");
  // Took 0.15 s and 180 KB for 6,000 rounds of the 900 nodes, against 1.10 s and 39 MB. Off, since the archive is then
  // not shown to run, and an audit may name only an output. Turn it on when time or room is short. See
  // journal/archives/what-an-archive-holds.md.
  auto* quick = app.add_flag("--quick", options->quick, "Do not run a small one again, to check it and record more");
  // Gives a run with plugins, or another release's stages, the check that --quick leaves out; its cost for those was
  // not measured. Off, since that code could read the signing key. Turn it on if you trust all who could submit to the
  // cluster. See journal/bugs/213-export-runs-the-clusters-code.md.
  app.add_flag("--trust-code", options->trust_code,
               "Vouch for the cluster's code, and run a small one again with it; it can then read your signing key");
  app.add_option("--checkpoints", options->checkpoints, "How many places to start at that run adds")
      ->capture_default_str()
      ->check(CLI::Range(0, 10'000))
      ->excludes(quick);
  app.add_option("--without-library", options->libraries_left_out,
                 "A shared library of a plugin, which you keep yourself")
      ->type_name("NAME")
      ->allow_extra_args(false);
  app.add_flag("--only-outputs", options->only_outputs,
               "Store the outputs' frames, and no input; that cannot be run again");
  auto* follow =
      app.add_flag("--follow", options->follow, "Write an archive into the folder for each span, until the run ends");
  app.add_option("--every", options->every, "The length of a span: rounds, or a time such as 90s, 10m or 1h")
      ->capture_default_str()
      ->needs(follow);
  app.add_option("--then", options->then,
                 "A shell command for each, which is its $1. The span is kept until that exits with 0")
      ->type_name("COMMAND")
      ->needs(follow);
  const std::string large = "For a large export, which the machines write";
  app.add_option("--workers", options->workers, "How many processes write on each machine")
      ->capture_default_str()
      ->check(CLI::Range(0, 64))
      ->group(large);
  app.add_option("--piece-mib", options->piece_mib, "The size of its files; it is large if it has more than that")
      ->capture_default_str()
      ->check(CLI::Range(1, 1 << 20))
      ->group(large);
  // Lets the machines write in parallel with no shared file system; that gain was not measured. Off, since the pieces
  // must be gathered and the command run again. Turn it on for a large export from such machines. See
  // journal/archives/exporting-in-pieces.md.
  app.add_flag("--scatter", options->scatter,
               "They share no file system, so each writes to its own folder of that name")
      ->excludes(follow)
      ->group(large);
  app.footer(
      "Prints the SHA-256 of the signed manifest, which vouches for every byte of the archive.\n"
      "If it is interrupted, the same command goes on where it stopped.");
  return [options] {
    sort_out_to(*options);
    if (!options->follow) return Export(*options).run();
    export_each_span(*options);
    return 0;
  };
}

const Command kCommand(Group::archive, "export", "Write an observation, or a span of it, to a signed archive", define);

}  // namespace
}  // namespace tidelock::cli
