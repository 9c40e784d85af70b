#include "cli/archive/export_follower.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "archive/series.hpp"
#include "core/checksum.hpp"
#include "linux/cluster/client_session.hpp"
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
    const Graph graph = session_.graph();
    const Plan plan = session_.view().plan();
    if (plan.forked_from != 0) throw BadInput(fmt::format("run {} is a fork; export it without --follow", plan.name));
    options_.cluster.run = {plan.name, plan.run};
    contents_ = contents_for(graph, options_.only_outputs);
    every_ = rounds_in(options_.every, graph);
    const auto [from, to] = options_.span.resolve(plan, graph);
    end_ = to.value_or(kForever);
    std::error_code error;
    fs::create_directories(options_.folder, error);
    if (error) throw BadInput(fmt::format("cannot make the folder {}: {}", options_.folder.string(), error.message()));
    const std::string place = fs::canonical(options_.folder);
    pin_prefix_ = fmt::format("follow-{:08x}-", checksum(encode(std::tie(place, contents_)).view()));
    begin(from);
  }

  void run() {
    for (Duration wait = kFirstRetry; !is_over_;) {
      try {
        step();
        wait = kFirstRetry;
      } catch (const Failure& failure) {
        if (is_hopeless_ || options_.cluster.is_stopped()) throw;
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
  std::string pin_at(Round first) const { return pin_prefix_ + std::to_string(first); }
  RunId run_id() const { return options_.cluster.run.run; }

  void hold_from(Round first) {
    session_.ask({.verb = Verb::pin, .run = run_id(), .name = pin_at(first), .span = {first, end_}});
  }

  Status status() {
    Status status = session_.ask({.run = run_id(), .links_of = kNoLinks});
    if (status.phase != Phase::normal) throw Failure(kNeedsRecovery);
    return status;
  }

  void begin(std::optional<Round> from) {
    Status now = status();
    Round held_to = 0;
    for (const auto& [name, pin] : now.pins) {
      if (!name.starts_with(pin_prefix_)) continue;
      next_ = std::min(next_, pin.span.first);
      held_to = std::max(held_to, pin.span.end);
    }
    if (next_ != kForever) {
      if (held_to < end_) hold_from(held_to);
      return fmt::print(stderr, "it goes on from round {}\n", next_);
    }
    for (int tries = 1;; ++tries, now = status()) {
      next_ = from.value_or(first_whole_round(now));
      if (next_ >= end_) throw BadInput(fmt::format("there are no rounds from {} up to {}", next_, end_));
      try {
        hold_from(next_);
        break;
      } catch (const BadInput&) {  // Trimming may have overtaken it.
        if (from || tries == 3) throw;
      }
    }
    fmt::print(stderr,
               "it begins at round {}; until it has ended, a pin named {}ROUND holds what it has yet to export\n",
               next_, pin_prefix_);
  }

  Round first_whole_round(const Status& now) const {
    const Round begins = now.options.first_round();
    Round trimmed = 0;
    for (const LogStatus& log : now.logs) trimmed = std::max(trimmed, log.trimmed);
    if (trimmed <= (now.options.guest ? now.options.guest->cut() : 0)) return begins;
    const bool needs_checkpoint = contents_ == Contents::everything && trimmed > begins;
    return std::max(begins, trimmed + (needs_checkpoint ? now.kept.stride + now.kept.depth : 0));
  }

  void step() {
    const Status now = status();
    Rounds saved{kForever, 0};  // From the end of the shortest log to that of the longest.
    bool has_ended = contents_ == Contents::input ? !is_under_way(now.state) : now.state >= RunState::done;
    for (const LogStatus& log : now.logs) {
      if (log.is_feed != (contents_ == Contents::input)) continue;
      saved = {std::min(saved.first, log.committed), std::max(saved.end, log.committed)};
    }
    has_ended = has_ended && has_final_ends();
    const Round due = std::min(end_, (next_ / every_ + 1) * every_);
    const Round reached = has_ended && contents_ != Contents::everything ? saved.end : saved.first;
    const Rounds span{next_, std::min(due, reached)};
    if (next_ >= end_ || (has_ended && span.empty())) return finish(now);
    if (span.end < due && !has_ended) return session_.run_for(kLookPeriod);
    const fs::path path = options_.folder / fmt::format("{}-{:015}-{:015}", now.name, span.first, span.end);
    if (has_lost_its_manifest(path) || (is_written(path) && !is_whole(path))) fs::remove_all(path);
    if (!is_written(path)) write(path, span);
    hand_over(path);
    next_ = span.end;
    if (next_ < end_) hold_from(next_);
    unpin_all_but(next_);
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

  void write(const fs::path& path, Rounds span) {
    try {
      options_.write(options_.cluster, path, span);
    } catch (const Failure&) {
      is_hopeless_ = is_written(path);  // Then it has been run again, and gave other bytes.
      throw;
    }
    std::fflush(stdout);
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

  // An earlier one stays if the next could not be made.
  void unpin_all_but(std::optional<Round> first) {
    const Status now = status();
    for (const auto& [name, pin] : now.pins) {
      if (name.starts_with(pin_prefix_) && pin.span.first != first)
        session_.ask({.verb = Verb::unpin, .run = run_id(), .name = name});
    }
  }

  void finish(const Status& now) {
    if (has_failed(now.state) && next_ < end_ && contents_ != Contents::input) failure_ = now.failure;
    if (failure_.empty()) unpin_all_but(std::nullopt);
    is_over_ = true;
  }

  Following options_;
  ClientSession session_;
  Contents contents_ = Contents::everything;
  Round every_ = 0;
  Round end_ = kForever;
  std::string pin_prefix_;
  Round next_ = kForever;  // All before this has been dealt with.
  bool was_final_ = false;
  bool is_hopeless_ = false;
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
