// Dumps the voltages around each event of a trigger stage.
//
// To be kept running, the command submits a recording whose one feed has the command itself for its source. That feed
// gets a frame for each round of the output whose events have been dealt with. So the log is the trigger's bookmark,
// and a successor begins at {from}. Each step can be repeated harmlessly: a dump's name follows from its first event.
//
// A burst is pinned when it is first seen, and stays so until its dump is written. Pinning never waits for the folder,
// and a successor reads all that the output still has, pinned rounds too.
// See journal/observatory/a-trigger-is-a-source.md.
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <condition_variable>
#include <cstring>
#include <deque>
#include <nlohmann/json.hpp>
#include <regex>

#include "cli/command.hpp"
#include "cli/common/any_cluster.hpp"
#include "cli/common/submission.hpp"
#include "core/checksum.hpp"
#include "linux/cluster/cluster_reader.hpp"
#include "linux/graph/load_graph.hpp"
#include "linux/host/source_environment.hpp"
#include "linux/os/thread.hpp"
#include "radio/cli/voltage_files.hpp"
#include "radio/correlator/lines.hpp"
#include "radio/correlator/sample_times.hpp"

namespace tidelock::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMarkBytes = 8;
constexpr const char* kEventsFile = "events.json";
constexpr Duration kRetryPeriod = 1s;  // Status shows what a source says for longer than this.

// The kinds of pin. Since a pin cannot grow, a burst has one while it is open, and then one of the others.
constexpr const char* kOpen = "opening";
constexpr const char* kUnwritten = "dumping";
constexpr const char* kKept = "trigger";

struct Options {
  ClusterOptions cluster;
  std::string output;
  std::string folder;
  std::vector<std::string> antennas;
  double longest_s = 10;
  bool keep_pins = false;
  bool here = false;
  std::optional<Round> bookmark;  // As a source: its feed's end.
};

// A dump that is there is passed over, so each choice of antennas has a folder of its own.
std::string folder_name(const Options& options, const Plan& plan, const VoltageFiles& files) {
  const std::string name = fmt::format("{}-{:08x}", plan.name, plan.run >> 32);
  std::vector<std::string> lanes;
  for (const VoltageFiles::Feed& feed : files.feeds()) {
    for (const VoltageFiles::Lane& lane : feed.lanes) lanes.push_back(lane.name);
  }
  return options.antennas.empty() ? name : fmt::format("{}-{:08x}", name, checksum(encode(lanes).view()));
}

// What is fixed about the run that is watched.
struct Watched {
  Watched(const Options& given, ClientSession& session)
      : options(given),
        plan(session.view().plan()),
        graph(session.graph()),
        log(plan.find_log(options.output, false)),
        times(graph, options.output),
        files(plan, graph, options.antennas),
        folder(absolute(fs::path(options.folder)) / folder_name(options, plan, files)),
        may_unpin(options.cluster.resolve().key.may_write()) {
    radio::insist(graph.log(log).frame_bytes == sizeof(radio::Event),
                  fmt::format("output {} has no events; `correlator --trigger` makes one that has", options.output));
    radio::insist(!plan.options.rerun,
                  "a replay has no voltages of its own; search with a guest, by `submit --feeds-of`");
    options.cluster.run = {plan.name, plan.run};
  }

  std::string name_of(const radio::Burst& burst) const {
    return fmt::format("{}-{:012}", options.output, burst.events[0].first);
  }
  // It is no other trigger's.
  std::string pin_name(const char* kind, Round event) const {
    return fmt::format("{}-{}-{:08x}", kind, event,
                       checksum(encode(std::pair(folder.string(), options.output)).view()));
  }
  // The event that this trigger made that pin for, if it is of one of those kinds.
  std::optional<Round> event_of(const std::string& pin, std::initializer_list<const char*> kinds) const {
    Round event = 0;
    std::from_chars(pin.data() + (pin.find('-') + 1), pin.data() + pin.size(), event);
    const auto is_its_kind = [&](const char* kind) { return pin == pin_name(kind, event); };
    return std::ranges::any_of(kinds, is_its_kind) ? std::optional(event) : std::nullopt;
  }
  Round first_round() const {
    Round first = options.bookmark.value_or(std::max(plan.options.first_round(), plan.logs[log].trimmed));
    for (const auto& [name, pin] : plan.pins) {
      const auto event =
          options.bookmark ? event_of(name, {kOpen, kUnwritten}) : event_of(name, {kOpen, kUnwritten, kKept});
      first = std::min(first, event.value_or(first));
    }
    return first;
  }

  Options options;
  Plan plan;
  Graph graph;
  LogId log;
  radio::SampleTimes times;
  VoltageFiles files;
  fs::path folder;
  bool may_unpin;
};

// What the coordinator says of each run. It is asked once, since that takes much of a small burst's time.
struct Statuses {
  const Status& of(RunId run) {
    if (known.contains(run)) return known.at(run);
    Status status = session.ask({.run = run, .links_of = kNoLinks}, kNever);
    if (status.phase != Phase::normal) throw Failure(kNeedsRecovery);
    return known[run] = std::move(status);
  }

  ClientSession& session;
  std::map<RunId, Status> known = {};
};

RoundSet kept_of(const LogStatus& log, Rounds span) {
  RoundSet kept = log.pinned.within(span);
  kept.add(span.within({log.trimmed, kForever}));
  return kept;
}

struct Voltages {
  RoundSet kept;            // By every feed, with those that are still to come.
  Round end = kForever;     // Of the shortest feed.
  bool is_growing = false;  // More of the span may yet come.
};

Voltages voltages_of(Rounds span, const Watched& watched, Statuses& runs) {
  Voltages voltages;
  voltages.kept.add(span);
  for (const VoltageFiles::Feed& feed : watched.files.feeds()) {
    const Status& run = runs.of(feed.run.run);
    const auto log = std::ranges::find(run.logs, feed.name, &LogStatus::name);
    if (log == run.logs.end()) throw Failure(fmt::format("run {} does not say how far {} is", run.name, feed.name));
    voltages.kept = voltages.kept.within(kept_of(*log, {run.options.from, kForever}));
    voltages.end = std::min(voltages.end, log->committed);
    const bool is_being_sealed = !log->open && log->committed > run.options.from;
    voltages.is_growing |= log->committed < span.end && (is_under_way(run.state) || is_being_sealed);
  }
  return voltages;
}

// A pin or a dump has no gaps. So it gets the stretch with the first event's own voltages, or else the nearest.
Rounds stretch_for(const radio::Burst& burst, const RoundSet& kept, const Watched& watched) {
  const Round own = watched.times.span_of({}, burst.events[0].first, 0).first;
  Rounds found;
  for (const Rounds& stretch : kept.runs()) {
    if (found.empty() || found.end <= own) found = stretch;
  }
  return found;
}

// With the events' own rounds too, for a successor and for audits.
Rounds span_to_pin(const radio::Burst& burst) {
  return {burst.span.first, std::max(burst.span.end, burst.events.back().first + 1)};
}

// The coordinator takes only what every log has, and trimming may overtake the request. Gives what is pinned. Without a
// pin the voltages may still be read in time.
Rounds pin_in(RunId pinned, const char* kind, const radio::Burst& burst, const Watched& watched, Statuses& runs) {
  const std::string name = watched.pin_name(kind, burst.events[0].first);
  const Rounds wanted = span_to_pin(burst);
  constexpr int kMostRepeats = 100;
  std::string refusal = "it has been trimmed";
  Rounds tried;
  for (int repeats = 0; repeats < kMostRepeats; runs.known.clear()) {
    if (runs.of(pinned).pins.contains(name)) return runs.of(pinned).pins.at(name).span;
    RoundSet kept = voltages_of(wanted, watched, runs).kept;
    for (const auto& [id, run] : runs.known) {
      for (const LogStatus& log : run.logs) {
        if (id == pinned || (id != watched.plan.run && log.is_feed && watched.plan.options.guest->follows(log.name)))
          kept = kept.within(kept_of(log, wanted));
      }
    }
    const Rounds span = stretch_for(burst, kept, watched);
    if (span.empty()) break;
    if (std::exchange(tried, span) == span) {  // Status may not yet show the trimming that refused it.
      if (!refusal.ends_with("trimmed")) break;
      ++repeats;
      runs.session.run_for(100ms);
    }
    try {
      runs.session.ask({.verb = Verb::pin, .run = pinned, .name = name, .span = span}, kNever);
      return span;
    } catch (const BadInput& error) {
      refusal = error.what();
    }
  }
  fmt::print(stderr, "{} is not pinned: {}\n", watched.name_of(burst), refusal);
  return {};
}

// A guest's pin reaches only as far back as its own outputs. Its host may have earlier voltages.
bool pin(const char* kind, const radio::Burst& burst, const Watched& watched, Statuses& runs) {
  const Rounds own = pin_in(watched.plan.run, kind, burst, watched, runs);
  if (!watched.plan.options.guest || (!own.empty() && own.first <= burst.span.first)) return !own.empty();
  return !pin_in(watched.plan.options.guest->host, kind, burst, watched, runs).empty() && !own.empty();
}

struct OwnPin {
  RunId run = 0;
  std::string name;
  Rounds span;
};

std::vector<OwnPin> pins_of(std::initializer_list<const char*> kinds, const radio::Burst& burst, const Watched& watched,
                            Statuses& runs) {
  std::vector<OwnPin> found;
  std::vector<RunId> pinned = {watched.plan.run};  // Its pin is the bookmark, so it goes last.
  if (watched.plan.options.guest) pinned.insert(pinned.begin(), watched.plan.options.guest->host);
  for (const RunId run : pinned) {
    for (const auto& [name, pin] : runs.of(run).pins) {
      const std::optional<Round> event = watched.event_of(name, kinds);
      if (event >= burst.events.front().first && event <= burst.events.back().first)
        found.push_back({run, name, pin.span});
    }
  }
  return found;
}

// A forerunner may have had another --longest. What it has pinned is written before the pin goes.
void widen_to_its_pins(radio::Burst& burst, const Watched& watched, Statuses& runs) {
  for (const OwnPin& pin : pins_of({kOpen, kUnwritten}, burst, watched, runs)) {
    if (pin.span.within(span_to_pin(burst)) == pin.span) continue;
    burst.span = {std::min(burst.span.first, pin.span.first), std::max(burst.span.end, pin.span.end)};
  }
}

void unpin(std::initializer_list<const char*> kinds, const radio::Burst& burst, const Watched& watched,
           Statuses& runs) {
  if (!watched.may_unpin) return;
  for (const OwnPin& pin : pins_of(kinds, burst, watched, runs))
    runs.session.ask({.verb = Verb::unpin, .run = pin.run, .name = pin.name}, kNever);
}

std::string describe(const radio::Burst& burst, Rounds dumped, const Watched& watched) {
  nlohmann::json events = nlohmann::json::array();
  for (const auto& [round, event] : burst.events) {
    const auto utc = watched.times.utc(round).time_since_epoch();
    events.push_back({{"round", round},
                      {"utc", fmt::format("{:%FT%T}.{:09}", fmt::gmtime(std::time_t{utc / 1s}), (utc % 1s).count())},
                      {"before_s", event.before_s},
                      {"after_s", event.after_s},
                      {"score", event.score},
                      {"detail", event.detail}});
  }
  const nlohmann::json all = {{"run", watched.plan.name},
                              {"output", watched.options.output},
                              {"wanted", {burst.span.first, burst.span.end}},
                              {"dumped", dumped.empty() ? nlohmann::json() : nlohmann::json{dumped.first, dumped.end}},
                              {"events", events}};
  return all.dump(1) + '\n';
}

void write_draft(const radio::Burst& burst, Rounds dumped, const Watched& watched, const fs::path& draft) {
  // The command made the trigger's folder. If this machine does not see it, nobody would see what was written there.
  if (!is_directory(watched.folder))
    throw Failure(fmt::format("this machine has no {}, which must be shared and mounted", watched.folder.string()));
  for (const fs::path& folder : {draft.parent_path().parent_path(), draft.parent_path(), draft})
    fs::create_directory(folder);
  const std::string path = draft / kEventsFile;
  const Fd file(or_fail(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666), "make " + path));
  write_fully(file.get(), Buffer(describe(burst, dumped, watched)).view());
  or_fail(fdatasync(file.get()), "sync " + path);
  dumped.empty() ? sync_folder(draft) : watched.files.write(watched.options.cluster, dumped, draft);
}

// A forerunner that was cut off may still be writing. So each writes a draft of its own, and the first to rename wins.
std::string write_dump(const radio::Burst& burst, const Watched& watched, const fs::path& drafts, Statuses& runs) {
  const fs::path path = watched.folder / watched.name_of(burst);
  Voltages voltages = voltages_of(burst.span, watched, runs);
  for (; voltages.is_growing; voltages = voltages_of(burst.span, watched, runs)) {
    runs.session.run_for(200ms);
    runs.known.clear();
  }
  const Rounds dumped = stretch_for(burst, voltages.kept.within({0, voltages.end}), watched);
  const fs::path draft = drafts / fmt::format("{:016x}", runs.session.loop().random());
  try {
    write_draft(burst, dumped, watched, draft);
    fs::rename(draft, path);
  } catch (const std::runtime_error&) {
    std::error_code ignored;
    fs::remove_all(draft, ignored);
    if (!exists(path)) throw;
  }
  if (dumped.empty()) return fmt::format("the voltages of {} are not in the logs\n", path.string());
  return watched.files.describe(dumped, path) + '\n';
}

// Returns what there is to say of it.
std::string deal_with(const radio::Burst& burst, const Watched& watched, ClientSession& session) {
  const fs::path path = watched.folder / watched.name_of(burst);
  const fs::path drafts = watched.folder / ".unfinished" / path.filename();
  Statuses runs{session};
  std::string said = exists(path) ? "" : write_dump(burst, watched, drafts, runs);
  std::error_code ignored;
  fs::remove_all(drafts, ignored);  // Only now can none of them win any more.
  sync_folder(watched.folder);
  sync_folder(watched.folder.parent_path());
  unpin({kOpen, kUnwritten}, burst, watched, runs);
  if (!watched.options.bookmark) fmt::print("{}\n", path.string());
  std::fflush(stdout);
  return said;
}

// Writes on a thread of its own, so that no dump keeps the next burst from being pinned. One that fails goes to the
// back of the queue. Once no more can come it is given up instead, and left pinned for a successor.
class Dumper {
 public:
  Dumper(const Watched& watched, Round first)
      : watched_(watched), marked_(watched.options.bookmark.value_or(first)), settled_(first) {
    thread_ = start_thread("dumper", [this] { work(); });
  }
  ~Dumper() { close(); }
  Dumper(const Dumper&) = delete;

  // Every burst before that round has then been given.
  void add(std::optional<radio::Burst> burst, Round settled) {
    const std::lock_guard lock(mutex_);
    if (burst) {
      unwritten_[burst->events[0].first];
      queue_.push_back(std::move(*burst));
    }
    settled_ = settled;
    news_.notify_one();
  }

  // A try may take long, so it is the caller who keeps saying why the last one failed.
  void check() {
    const std::lock_guard lock(mutex_);
    if (failure_) std::rethrow_exception(failure_);
    const auto now = std::chrono::steady_clock::now();
    if (trouble().empty() || now < complained_at_ + kRetryPeriod) return;
    complained_at_ = now;
    fmt::print(stderr, "{}; it tries again\n", trouble());
  }

  bool has_untried() {
    const std::lock_guard lock(mutex_);
    return !failure_ && std::ranges::any_of(unwritten_, [](const auto& each) { return each.second.empty(); });
  }

  // Returns once all is written.
  void finish() {
    close();
    if (failure_) std::rethrow_exception(failure_);
    if (!unwritten_.empty()) throw Failure(trouble());
  }

 private:
  void close() {
    {
      const std::lock_guard lock(mutex_);
      is_closed_ = true;
      news_.notify_one();
    }
    if (thread_.joinable()) thread_.join();
  }

  Round done() const { return unwritten_.empty() ? settled_ : unwritten_.begin()->first; }
  std::string trouble() const { return unwritten_.empty() ? "" : unwritten_.begin()->second; }

  void work() try {
    ClientSession session(watched_.options.cluster.resolve());
    std::string said;  // After the marks, since status takes the words of a source that stands still for a complaint.
    for (std::unique_lock lock(mutex_);;) {
      news_.wait(lock, [&] { return is_closed_ || !queue_.empty() || marked_ < done() || !said.empty(); });
      const Round end = done();
      const bool is_over = is_closed_ && queue_.empty();
      lock.unlock();
      mark_up_to(end);
      fmt::print(stderr, "{}", std::exchange(said, {}));
      if (is_over) return;
      lock.lock();
      if (!queue_.empty()) said = try_next(lock, session);
    }
  } catch (const std::exception&) {
    const std::lock_guard lock(mutex_);
    failure_ = std::current_exception();
  }

  std::string try_next(std::unique_lock<std::mutex>& lock, ClientSession& session) {
    radio::Burst burst = std::move(queue_.front());
    queue_.pop_front();
    const bool is_last_try = is_closed_;
    lock.unlock();
    try {
      std::string said = deal_with(burst, watched_, session);
      lock.lock();
      unwritten_.erase(burst.events[0].first);
      return said;
    } catch (const std::runtime_error& error) {
      lock.lock();
      unwritten_[burst.events[0].first] = fmt::format("cannot dump {}: {}", watched_.name_of(burst), error.what());
    }
    if (!is_last_try) queue_.push_back(std::move(burst));
    news_.wait_for(lock, kRetryPeriod, [&] { return is_closed_; });
    return {};
  }

  void mark_up_to(Round round) {
    static constexpr std::array<std::byte, 1024 * kMarkBytes> kMarks{};
    for (Round count = 0; marked_ < round; marked_ += count) {
      count = std::min<Round>(round - marked_, kMarks.size() / kMarkBytes);
      if (watched_.options.bookmark) write_fully(STDOUT_FILENO, std::span(kMarks).first(count * kMarkBytes));
    }
  }

  const Watched& watched_;
  Round marked_;  // The thread's own.
  std::mutex mutex_;
  std::condition_variable news_;
  std::deque<radio::Burst> queue_;
  std::map<Round, std::string> unwritten_;  // By first event, with why its last try failed.
  Round settled_;
  bool is_closed_ = false;
  std::chrono::steady_clock::time_point complained_at_;
  std::exception_ptr failure_;
  std::jthread thread_;
};

// Reads the events, pins their bursts and hands them to the dumper.
class Follower {
 public:
  Follower(const Watched& watched, ClientSession& session)
      : watched_(watched),
        session_(session),
        next_(watched.first_round()),
        finder_(watched.times, watched.options.longest_s, next_),
        dumper_(watched, next_) {}

  // The run may be resumed while its last dumps are written. Returns whether it has still ended once they are.
  bool run() {
    do {
      while (!read_to_the_end()) continue;
      pass_on(finder_.finish());
      while (dumper_.has_untried() && has_ended()) session_.run_for(kRetryPeriod / 5);
    } while (!has_ended());
    dumper_.finish();
    return has_ended();
  }

 private:
  bool has_ended() {
    Statuses runs{session_};
    const Status& run = runs.of(watched_.plan.run);
    return !is_under_way(run.state) && run.logs.at(watched_.log).committed <= next_;
  }

  // Or else up to rounds that have been trimmed, which it passes over.
  bool read_to_the_end() {
    const Options& options = watched_.options;
    ClusterReader reader(options.cluster, options.output, false, {next_, kForever}, true, [&] { dumper_.check(); });
    for (std::optional<Frames> frames;; take(*frames)) {
      try {
        frames = reader.next();
      } catch (const Failure&) {
        if (skip_trimmed()) return false;
        if (has_failed(Statuses{session_}.of(watched_.plan.run).state)) pass_on(finder_.finish());
        if (finder_.open()) hold(*finder_.open());
        throw;  // The dumper still tries each burst that it has.
      }
      if (!frames) return true;
    }
  }

  bool skip_trimmed() {
    Statuses runs{session_};
    const Round kept = kept_of(runs.of(watched_.plan.run).logs.at(watched_.log), {0, kForever}).next(next_);
    if (kept == next_) return false;
    fmt::print(stderr, "rounds {} up to {} of {} were trimmed, with any event that was not pinned in time\n", next_,
               kept, watched_.options.output);
    while (next_ < kept) take(radio::Event{});
    pass_on(std::nullopt);
    return true;
  }

  void take(const Frames& frames) {
    for (Round round = frames.first; round < frames.end(); ++round) {
      radio::Event event;
      std::memcpy(static_cast<void*>(&event), frames.at(round).data(), sizeof event);
      take(event);
    }
    if (finder_.open() && watched_.may_unpin && std::exchange(last_opened_, finder_.settled()) != finder_.settled()) {
      Statuses runs{session_};
      pin(kOpen, *finder_.open(), watched_, runs);
    }
    pass_on(std::nullopt);
    dumper_.check();
  }

  void take(const radio::Event& event) {
    ++next_;
    if (std::optional<radio::Burst> burst = finder_.add(event)) pass_on(std::move(burst));
  }

  radio::Burst hold(radio::Burst burst) {
    Statuses runs{session_};
    widen_to_its_pins(burst, watched_, runs);
    // A source must not wait for the folder. By hand, a pin that somebody has removed is not to come back.
    const bool is_done = !watched_.options.bookmark && exists(watched_.folder / watched_.name_of(burst));
    if (is_done || pin(watched_.options.keep_pins ? kKept : kUnwritten, burst, watched_, runs))
      unpin({kOpen}, burst, watched_, runs);
    return burst;
  }

  void pass_on(std::optional<radio::Burst> burst) {
    if (burst) burst = hold(std::move(*burst));
    dumper_.add(std::move(burst), finder_.settled());
  }

  const Watched& watched_;
  ClientSession& session_;
  Round next_;
  std::optional<Round> last_opened_;
  radio::BurstFinder finder_;
  Dumper dumper_;
};

// As one word for the shell, in which the agent finds no placeholder.
std::string quoted(const std::string& word) {
  return "'" + std::regex_replace(std::regex_replace(word, std::regex("'"), R"('\'')"), std::regex("\\{"), "{''") + "'";
}

void submit_keeper(const Watched& watched, ClientSession& session) {
  const Options& options = watched.options;
  std::string command = fmt::format("tidelock trigger --bookmark {{from}} --longest {}{} --to {}", options.longest_s,
                                    options.keep_pins ? " --keep-pins" : "", quoted(watched.folder.parent_path()));
  for (const std::string& name : options.antennas) command += " --antennas " + quoted(name);
  command += " -- " + quoted(options.output);
  const std::string name = fmt::format("{:.20}-{:.20}-{:08x}", watched.plan.name, options.output,
                                       checksum(Buffer(watched.folder.string() + options.output).view()));
  const std::string text =
      fmt::format("name = 'trigger'\n[[node]]\nname = 'dumped'\nstage = 'input'\nframe = {}\n", kMarkBytes);
  const RunOptions run = {
      .retain = 1 << 16, .sources = {{0, Source{command}}}, .from = watched.first_round(), .watches = watched.plan.run};
  submit_and_await(session, load_graph(text, "the trigger's graph").graph, name, run, 300s);
  fmt::print(stderr, "the dumps will be in {}; `tidelock stop --run {}` ends that\n", watched.folder.string(), name);
  fmt::print("{}\n", name);
}

// On a schedule, trimming takes a span's first voltages a known time after its event. They must last until it is
// pinned.
void insist_on_retention(const Watched& watched, ClientSession& session) {
  constexpr double kTimeToPinS = 10;  // Through a failover.
  Statuses runs{session};
  runs.of(watched.plan.run);
  for (const VoltageFiles::Feed& feed : watched.files.feeds()) runs.of(feed.run.run);
  for (const auto& [id, run] : runs.known) {
    const double rate = run.options.clock.rate;
    const double needed = std::ceil((watched.options.longest_s + kTimeToPinS) * rate);
    radio::insist(
        !is_under_way(run.state) || static_cast<double>(run.options.retain) >= needed,
        fmt::format("run {} would trim a burst before it was pinned; submit it with --retain {:.0f} or more, or "
                    "give a shorter --longest",
                    run.name, needed));
  }
}

// It ends with the run that it watches.
int serve_as_source(Options options) {
  radio::insist(SourceEnvironment::of_this_process() != nullptr, "--bookmark is for the cluster; leave it out");
  ClientSession own(options.cluster.resolve());
  own.await_observation();
  const Status all = own.ask({Verb::list}, kNever);
  if (all.phase != Phase::normal) throw Failure(kNeedsRecovery);
  const auto run = std::ranges::find(all.runs, own.view().plan().options.watches, &RunSummary::run);
  if (run != all.runs.end()) {
    options.cluster.run = {run->name, run->run};
    ClientSession session(options.cluster.resolve());
    session.await_observation();
    const Watched watched(options, session);
    if (!Follower(watched, session).run()) return 0;  // Its successor goes on.
  }
  own.ask({Verb::stop}, kNever);
  return 0;
}

int trigger(const Options& options) {
  if (options.bookmark) return serve_as_source(options);
  const ClusterKey key = options.cluster.resolve().key;
  radio::insist(key.rights() != Rights::reader, kReadOnlyKey);
  radio::insist(key.may_write() || (options.here && options.keep_pins),
                "this key can neither start a run nor unpin; add --here --keep-pins");
  radio::insist(options.here || !options.cluster.is_stopped(), "the cluster is not running; start it, or add --here");
  AnyCluster cluster(options.cluster);
  ClientSession& session = cluster.ready_session();
  session.run_status();  // It refuses a run that there is not.
  session.await_observation();
  const Watched watched(options, session);
  if (!options.here) insist_on_retention(watched, session);
  std::error_code error;
  fs::create_directories(watched.folder, error);
  radio::insist(!error, fmt::format("cannot make the folder {}: {}", watched.folder.string(), error.message()));
  options.here ? void(Follower(watched, session).run()) : submit_keeper(watched, session);
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("output", options->output, "The stage that was given to `correlator --trigger`")->required();
  options->cluster.add_to(app);
  app.add_option("--to", options->folder, "For the dumps; every machine must have it under this path")
      ->type_name("FOLDER")
      ->required();
  app.add_option("--antennas", options->antennas, "Only these antennas or inputs")
      ->type_name("NAME[,NAME]")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--longest", options->longest_s, "The most that an event gets, before and after it")
      ->type_name("SECONDS")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 1e6));
  // Keeps each event ready for an audit; there is no speed to measure. Off, since a storm of interference could pin the
  // disks full. Turn it on if events are rare. See journal/observatory/a-trigger-is-a-source.md.
  app.add_flag("--keep-pins", options->keep_pins, "Leave each span pinned in the cluster once it is dumped");
  app.add_flag("--here", options->here, "Work in this process, until the run ends, and print each dump's path");
  app.add_option("--bookmark", options->bookmark)->group("");
  app.footer("It starts a small run whose source does the work, through any failure, and prints that run's name.");
  return [options] { return trigger(*options); };
}

const Command kCommand(Group::radio, "trigger", "Dump the voltages around each event of a stage", define);

}  // namespace
}  // namespace tidelock::cli
