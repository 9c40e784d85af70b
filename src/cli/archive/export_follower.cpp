#include "cli/archive/export_follower.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "archive/export.hpp"
#include "archive/left_out.hpp"
#include "archive/series.hpp"
#include "cli/common/guest_flags.hpp"
#include "cluster/follower_pins.hpp"
#include "core/checksum.hpp"
#include "graph/results.hpp"
#include "linux/archive/follower_notes.hpp"
#include "linux/cluster/client_session.hpp"
#include "linux/cluster/saved_observation.hpp"
#include "linux/disk/archive_folder.hpp"
#include "linux/graph/load_graph.hpp"
#include "linux/os/process.hpp"

namespace tidelock::cli {
namespace {

namespace fs = std::filesystem;
using archive::Contents;

constexpr Duration kLookPeriod = 500ms;
constexpr Duration kFirstRetry = 1s;
constexpr Duration kLongestRetry = 60s;

Round rounds_in(const std::string& every, const Graph& graph) {
  static const std::map<std::string, double> kSeconds{{"s", 1}, {"m", 60}, {"h", 3600}};
  std::uint32_t count = 0;
  const std::string unit(std::from_chars(every.data(), every.data() + every.size(), count).ptr);
  if (count == 0 || !(unit.empty() || kSeconds.contains(unit)))
    throw BadInput("--every takes a number of rounds, or a time such as 90s, 10m or 1h");
  if (unit.empty()) return count;
  if (graph.rate <= 0) throw BadInput("the graph has no rate, so give --every in rounds");
  return static_cast<Round>(std::clamp(std::round(count * kSeconds.at(unit) * graph.rate), 1.0, 1e15));
}

// A command that failed, or was interrupted, may have taken some of it. To give it the rest could undo its good copy.
bool is_whole(const fs::path& path) {
  const auto has_signature = [](const archive::Files& files, const Buffer&) {
    for (const char* name : {archive::kSignaturePath, archive::kSignerPath}) {
      if (!files.size(name)) archive::damaged(name, "is missing");
    }
  };
  try {
    ArchiveFolder folder(path);
    archive::check_everything(archive::Archive(folder, has_signature), {0, kForever});
    return true;
  } catch (const BadInput&) {
    fmt::print(stderr, "{} is no longer whole, so it is written again\n", path.string());
    return false;
  }
}

// Asked in this order, it is never so of a folder that another export is writing.
bool has_lost_its_manifest(const fs::path& path) {
  return is_directory(path) && !is_empty(path) && !exists(path / archive::kUnfinishedPath) &&
         !exists(path / archive::kManifestPath);
}

class Follower {
 public:
  explicit Follower(Following following) : options_(std::move(following)), session_(options_.cluster.resolve()) {
    if (options_.cluster.is_stopped()) throw BadInput("--follow needs a cluster that is running");
    if (!options_.cluster.resolve().key.may_write())
      throw BadInput("--follow needs the full key, since this key could never remove its pin; export a span instead");
    session_.run_status();  // It refuses a run that there is not.
    session_.await_observation();
    graph_ = session_.graph();
    const Plan plan = session_.view().plan();
    if (plan.forked_from != 0) throw BadInput(fmt::format("run {} is a fork; export it without --follow", plan.name));
    options_.cluster.run = {plan.name, plan.run};
    contents_ = contents_for(graph_, options_.only_outputs);
    every_ = rounds_in(options_.every, graph_);
    const auto [from, to] = options_.span.resolve_with_results(plan, graph_);
    end_ = to.value_or(kForever);
    if (from >= end_) throw BadInput(fmt::format("there are no rounds from {} up to {}", *from, end_));
    std::error_code error;
    fs::create_directories(options_.folder, error);
    if (error) throw BadInput(fmt::format("cannot make the folder {}: {}", options_.folder.string(), error.message()));
    notes_.emplace(options_.folder / fmt::format(".follow-{:016x}-{}", plan.run, static_cast<int>(contents_)));
    if (!go_on(from)) begin(from);
    if (start_.whole_from == kForever) note_what_was_trimmed();
  }

  void run() {
    for (Duration wait = kFirstRetry; !is_over_;) {
      try {
        step();
        wait = kFirstRetry;
      } catch (const FailedCheck&) {
        fmt::print(stderr, "rounds from {} on are held; with --quick, spans are not run again\n", next_);
        throw;
      } catch (const Failure& failure) {
        if (options_.cluster.is_stopped()) throw;
        fmt::print(stderr, "{}; rounds from {} on are held, and it tries again in {} s\n", failure.what(), next_,
                   wait / 1s);
        session_.run_for(wait);
        wait = std::min(2 * wait, kLongestRetry);
      }
    }
    if (!failure_.empty())
      throw Failure(
          fmt::format("the run has failed, and pin {} holds what it may yet make: {}", pin_at(next_), failure_));
  }

 private:
  std::string pin_at(Round first) const { return start_.pin_prefix + std::to_string(first); }
  RunId run_id() const { return options_.cluster.run.run; }

  // A copy of one side of the run needs nothing of the other, nor that its logs have been trimmed alike.
  void hold(Rounds span) {
    const std::optional<LogId> log = archive::oldest_log(session_.view().plan(), contents_);
    session_.ask({.verb = Verb::pin, .run = run_id(), .name = pin_at(span.first), .log = log, .span = span});
  }
  bool is_exported(bool is_feed) const {
    return contents_ == Contents::everything || archive::is_in_copy(contents_, is_feed);
  }

  Status status() {
    Status status = session_.ask({.run = run_id(), .links_of = kNoLinks});
    if (status.phase != Phase::normal) throw Failure(kNeedsRecovery);
    return status;
  }

  // False if it has no pin. An earlier release kept no notes, and named its pins after the folder's path.
  bool go_on(std::optional<Round> from) {
    const std::optional<FollowerNotes::Start> noted = notes_->start();
    const std::string place = fs::canonical(options_.folder);
    start_ = noted.value_or(FollowerNotes::Start{
        fmt::format("{}{:08x}-", kFollowerPins, checksum(encode(std::tie(place, contents_)).view()))});
    for (const auto& [name, pin] : status().pins) {
      if (!name.starts_with(start_.pin_prefix)) continue;
      next_ = std::min(next_, pin.span.first);
      held_to_ = std::max(held_to_, pin.span.end);
    }
    if (next_ == kForever) return false;
    if (!noted) {
      start_.first = std::min(next_, from.value_or(0));
      notes_->note(start_);
    }
    const bool is_another_span = next_ >= end_ || (from && *from != start_.first && *from != next_);
    if (is_another_span) {
      throw BadInput(fmt::format(
          "the export into {} has yet to deal with the rounds from {} on; give that one again, choose another folder, "
          "or give them up with `tidelock unpin {}`",
          options_.folder.string(), next_, pin_at(next_)));
    }
    if (held_to_ < end_) hold({held_to_, end_});
    held_to_ = std::max(held_to_, end_);
    fmt::print(stderr, "it goes on from round {}\n", next_);
    return true;
  }

  void begin(std::optional<Round> from) {
    start_.pin_prefix = fmt::format("{}{:012x}-", kFollowerPins, session_.loop().random() >> 16);
    start_.whole_from = from ? 0 : kForever;
    held_to_ = end_;
    for (int tries = 1;; ++tries) {
      const Status now = status();
      next_ = start_.first = from.value_or(oldest_round(now));
      if (next_ >= end_) throw BadInput(fmt::format("there are no rounds from {} up to {}", next_, end_));
      for (const LogStatus& log : now.logs) {
        if (from && is_exported(log.is_feed) && contents_ != Contents::everything && !log.keeps({next_, end_}))
          throw BadInput(fmt::format("{} starts at round {}: earlier rounds were trimmed", log.name, log.trimmed));
      }
      notes_->note(start_);
      try {
        hold({next_, end_});
        break;
      } catch (const BadInput&) {  // Trimming may have overtaken it.
        if (from || tries == 3) throw;
      }
    }
    fmt::print(stderr,
               "it begins at round {}; until it has ended, a pin named {}ROUND holds what it has yet to export\n",
               next_, start_.pin_prefix);
    for (const auto& [name, pin] : status().pins) {
      if (name.starts_with(kFollowerPins) && !name.starts_with(start_.pin_prefix))
        fmt::print(stderr, "pin {} is another exporter's; if that has gone for good, unpin it\n", name);
    }
  }

  // Once its pin is there, so that any later loss is an error.
  void note_what_was_trimmed() {
    Round first = 0;
    for (const LogStatus& log : status().logs) first = std::max(first, is_exported(log.is_feed) ? first_kept(log) : 0);
    start_.whole_from = first;
    notes_->note(start_);
  }

  static Round first_kept(const LogStatus& log) { return log.pinned.missing({0, log.trimmed}).end(); }

  // What another exporter holds counts too. That may have been this one, on a disk that has since been replaced.
  Round oldest_round(const Status& now) const {
    Round first = contents_ == Contents::everything ? first_whole_round(now) : kForever;
    for (const LogStatus& log : now.logs) {
      if (contents_ != Contents::everything && is_exported(log.is_feed)) first = std::min(first, log.trimmed);
    }
    for (const auto& [name, pin] : now.pins) {
      const auto has_it = [&, from = pin.span.first](const LogStatus& log) {
        return !is_exported(log.is_feed) || log.keeps({from, kForever});
      };
      const bool can_start = pin.cut || contents_ != Contents::everything;
      if (name.starts_with(kFollowerPins) && can_start && std::ranges::all_of(now.logs, has_it))
        first = std::min(first, pin.span.first);
    }
    return std::max(first, now.options.first_round());
  }

  static Round first_whole_round(const Status& now) {
    const Round begins = now.options.first_round();
    Round trimmed = 0;
    for (const LogStatus& log : now.logs) trimmed = std::max(trimmed, log.trimmed);
    if (trimmed <= (now.options.guest ? now.options.guest->cut() : 0)) return begins;
    return trimmed > begins ? trimmed + now.kept.stride + now.kept.depth : begins;
  }

  // It has all the results of the input up to a multiple of --every, so no integration lies across two archives.
  Round end_of_span() {
    if (span_end_ > next_) return span_end_;
    const ResultsOf results = [&](Rounds sampled) { return results_of(graph_, sampled); };
    span_end_ = std::min(end_, results({0, (input_before(results, next_) / every_ + 1) * every_}).end);
    return span_end_;
  }

  void step() {
    const Status now = status();
    Rounds saved{kForever, 0};  // From the end of the shortest log to that of the longest.
    bool has_ended = contents_ == Contents::input ? !is_under_way(now.state) : now.state >= RunState::done;
    for (const LogStatus& log : now.logs) {
      if (!archive::is_in_copy(contents_, log.is_feed)) continue;
      saved = {std::min(saved.first, log.committed), std::max(saved.end, log.committed)};
    }
    has_ended = has_ended && has_final_ends();
    const Round due = end_of_span();
    const Round reached = has_ended && contents_ != Contents::everything ? saved.end : saved.first;
    const Rounds span{next_, std::min(due, reached)};
    if (next_ >= end_ || (has_ended && span.empty())) return finish(now);
    if (span.end < due && !has_ended) return session_.run_for(kLookPeriod);
    if (!lies_between_logs(now, span))
      deal_with(options_.folder / fmt::format("{}-{:015}-{:015}", now.name, span.first, span.end), span);
    if (span.end < held_to_ && !now.pins.contains(pin_at(span.end))) hold({span.end, held_to_});
    next_ = span.end;
    unpin_before(next_);
  }

  // Some had ended before it, and the rest had been trimmed past it when the follower began.
  bool lies_between_logs(const Status& now, Rounds span) const {
    return contents_ != Contents::everything && span.end <= start_.whole_from &&
           std::ranges::all_of(now.logs, [&](const LogStatus& log) {
             return !is_exported(log.is_feed) || span.within({first_kept(log), log.committed}).empty();
           });
  }

  void deal_with(const fs::path& path, Rounds span) {
    if (has_lost_its_manifest(path) || (is_written(path) && !is_whole(path))) fs::remove_all(path);
    if (!is_written(path)) options_.write(options_.cluster, path, span, start_.whole_from);
    std::fflush(stdout);
    hand_over(path);
  }

  // Of the logs that it exports. The status before the last seal may lack a few rounds, so it takes two looks.
  bool has_final_ends() {
    session_.view().hurry();
    const auto is_final = [&](const LogLayout& log) {
      return log.is_feed != (contents_ == Contents::input) || log.tail.is_final();
    };
    return std::exchange(was_final_, std::ranges::all_of(session_.view().plan().logs, is_final)) && was_final_;
  }

  bool is_written(const fs::path& path) const {
    if (!exists(path / archive::kManifestPath) || exists(path / archive::kUnfinishedPath)) return false;
    const archive::Manifest manifest = archive::parse_manifest(read_file(path / archive::kManifestPath));
    if (manifest.run == fmt::format("{:016x}", run_id()) && manifest.contents == contents_) return true;
    throw BadInput(path.string() + " is an archive of another run, or of another kind; move it away");
  }

  void hand_over(const fs::path& path) {
    if (options_.command.empty()) return;
    std::optional<ExitStatus> exit;
    const Process process(session_.loop(),
                          {.argv = {"/bin/sh", "-c", options_.command, "sh", fs::absolute(path)}, .own_group = true},
                          [&](ExitStatus status) { exit = status; });
    session_.run_until([&] { return exit.has_value(); });
    if (!exit->ok()) throw Failure(fmt::format("the command for {} {}", path.string(), exit->text()));
  }

  void unpin_before(Round first) {
    const Status now = status();
    for (const auto& [name, pin] : now.pins) {
      if (name.starts_with(start_.pin_prefix) && pin.span.first < first)
        session_.ask({.verb = Verb::unpin, .run = run_id(), .name = name});
    }
  }

  void name_what_is_left_out() {
    const std::unique_ptr<archive::SavedObservation> run = served_observation(session_);
    const std::vector<Rounds> archived(graph_.log_count(), {start_.first, next_});
    if (options_.span.from.empty()) fmt::print(stderr, "{}", left_out_before(run->plan(), contents_, archived));
    if (contents_ == Contents::everything && next_ < end_)
      fmt::print(stderr, "{}", left_out_after(*run, contents_, archived));
  }

  // It lets go only of what has been dealt with, or will never come.
  void finish(const Status& now) {
    name_what_is_left_out();
    if (has_failed(now.state) && next_ < end_ && contents_ != Contents::input) {
      failure_ = now.failure;
    } else if (next_ >= end_ && end_ < held_to_) {
      fmt::print(stderr, "pin {} holds the later rounds, which an earlier command asked for\n", pin_at(next_));
    } else {
      unpin_before(kForever);
      notes_->discard();
    }
    is_over_ = true;
  }

  Following options_;
  ClientSession session_;
  Contents contents_ = Contents::everything;
  Round every_ = 0;
  Round end_ = kForever;
  Graph graph_;
  std::optional<FollowerNotes> notes_;
  FollowerNotes::Start start_;
  Round next_ = kForever;  // All before this has been dealt with.
  Round span_end_ = 0;
  Round held_to_ = 0;  // The furthest end that any command has asked for.
  bool was_final_ = false;
  bool is_over_ = false;
  std::string failure_;
};

}  // namespace

archive::Contents contents_for(const Graph& graph, bool only_outputs) {
  if (only_outputs && graph.outputs.empty())
    throw BadInput("a recording has no outputs; leave --only-outputs out, or name a guest with --run");
  return only_outputs ? Contents::outputs : graph.outputs.empty() ? Contents::input : Contents::everything;
}

void follow(Following following) { Follower(std::move(following)).run(); }

}  // namespace tidelock::cli
