#include "upgrades/trial.hpp"

#include <fmt/chrono.h>

#include "client/guest_planner.hpp"
#include "client/pause_call.hpp"
#include "client/read_client.hpp"
#include "client/resumption.hpp"
#include "cluster/sky.hpp"
#include "graph/graph_file.hpp"
#include "guests/visit.hpp"
#include "hunt/outages.hpp"
#include "upgrades/console.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

constexpr Duration kPatience = 120s;
constexpr Duration kLongestFault = 9s;
constexpr Round kRate = 20;
constexpr Round kRetain = 100'000;
constexpr std::size_t kFrameBytes = 16;
constexpr std::uint8_t kOld = 1;
constexpr std::uint8_t kNew = 2;
constexpr Time kFirstSample = 20s;  // By then the receivers listen.
// Each stream has two receivers, so none of these may cost a sample.
constexpr std::array kFaults = {
    &Outages::kill_agent, &Outages::cut_power, &Outages::pause_computer,    &Outages::cut_path,      &Outages::isolate,
    &Outages::slow_down,  &Outages::stop_etcd, &Outages::reset_connections, &Outages::cut_from_etcd, &Outages::split};

void fill_samples(const std::string&, Round round, std::span<std::byte> frame) {
  for (std::size_t at = 0; at < frame.size(); ++at) frame[at] = SimStreams::sample_at(round * frame.size() + at);
}

class Trial {
 public:
  Trial(World& world, Tally& tally)
      : world_(world),
        random_(world.random()),
        tally_(tally),
        cluster_(world),
        computer_(world.add_computer("c0")),
        outages_(with_machines(cluster_), {&computer_}),
        sky_(cluster_),
        console_(cluster_) {}
  ~Trial() {
    for (Computer& computer : world_.computers()) computer.kill_all();
  }

  void run() {
    cluster_.on_new_plan = [this](const Plan&) { narrate(narrated_, cluster_.map()); };
    for (SimMachine& machine : cluster_.machines()) {
      machine.on_failure = [this, &machine](const std::string& message) {
        check(message.find("should be started again") != std::string::npos, "agent", "{}", message);
        world_.after(500ms, [&machine] { machine.computer().powered() ? machine.start() : void(); });
      };
    }
    observe();
    std::array steps{&Trial::upgrade, &Trial::go_over};
    if (random_.chance(0.5)) std::ranges::reverse(steps);
    for (const auto step : steps) {
      await_health();
      (this->*step)();
      world_.run_until([] { return false; }, std::max(world_.now(), struck_at_ + kLongestFault));
    }
    outages_.end_all();
    await_health();
    judge();
    tally_["simulated seconds"] += world_.now() / 1s;
  }

 private:
  static SimCluster& with_machines(SimCluster& cluster) {
    for (std::uint64_t count = cluster.world().random().between(4, 6); count > 0; --count)
      cluster.add_machines(1, {.cores = 2, .host = count, .wire_version = kOld});
    return cluster;
  }
  std::uint32_t machines() { return static_cast<std::uint32_t>(cluster_.machines().size()); }
  Round sampled() const { return static_cast<Round>(to_seconds(world_.now() - kFirstSample) * kRate); }
  void await(const std::string& otherwise, const std::function<bool()>& is_so) {
    for (const Time began = world_.now(); !is_so(); world_.run_for(500ms))
      check(world_.now() - began < kPatience, "finishes", "{}", otherwise);
  }

  Graph& describe(const std::string& name, std::string_view antennas, bool is_guest) {
    std::string text = fmt::format("name = '{}'\nrate = {}\n[defaults]\nframe = {}\n", name, kRate, kFrameBytes);
    if (!is_guest) text += fmt::format("params.start = {}\n", start_s_);
    for (const char antenna : antennas) {
      text += fmt::format("[[node]]\nname = '{}'\nstage = 'input'\n", antenna);
      text += is_guest ? fmt::format("[[link]]\nfrom = '{}'\nto = 'sum'\ndelay = 4\n", antenna)
                       : "receiver = 'listen {node}'\nstandby = true\n";
    }
    if (is_guest)
      text += "[[node]]\nname = 'sum'\nstage = 'mix'\nparams.seed = 2\n[[output]]\nname = 'out'\nfrom = 'sum'\n";
    return console_.graphs[name] = parse_graph(text, name + ".toml", built_in_stages());
  }

  // Antenna a is to be retired, and d added. No guest reads c, which may be late.
  void observe() {
    const Graph& sky = describe("sky", "abc", false);
    describe("sky2", "bcd", false);
    const Graph& core = describe("core", "ab", true);
    describe("core2", "bd", true);
    const RunOptions options{
        .clock = {.rate = kRate}, .retain = kRetain, .machines = machines(), .sources = sky.sources};
    const Status host = cluster_.submit(sky, options).value();
    world_.run_until([] { return false; }, kFirstSample);
    for (const char* antenna : {"a", "b", "c", "d"})
      sky_.add(antenna, {.bytes_per_s = kRate * kFrameBytes, .packet_bytes = random_.between(8, 40)});
    if (random_.chance(0.3)) sky_.antenna("c").lateness = random_.between(0s, 4s);
    const Guest guest = plan_guest(core, console_.fetch(host).plan, sky);
    cluster_.submit(core, {.clock = {.rate = kRate}, .retain = kRetain, .guest = guest}).value();
  }

  void await_health() {
    const Round due = sampled() + kRate;
    await("the guest does not keep up", [&] { return console_.status_of(guest_).progress() >= due; });
    std::vector<std::string> problems;
    for (const Time began = world_.now(); !(problems = console_.status_of(recording_).problems).empty();
         world_.run_for(500ms))
      check(world_.now() - began < kPatience, "finishes", "the recording is never whole: {}", problems[0]);
    world_.run_for(random_.between(2s, 3s));  // A new receiver must have had the time to save something.
  }

  void strike_in(Duration delay) {
    struck_at_ = world_.now() + delay;
    world_.after(delay, [this] {
      const std::size_t fault = random_.below(kFaults.size());
      spdlog::warn("FAULT {}: {}", fault, (outages_.*kFaults[fault])());
    });
  }

  // False if it was killed or refused.
  bool pause(Duration life) {
    Process& process = computer_.spawn("pause");
    const Time end = world_.now() + life;
    auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store());
    bool has_paused = false;
    if (world_.run_until([&] { return view.store_answered(); }, end)) {
      const auto& call = process.emplace<PauseCall>(view);
      world_.run_until([&] { return call.has_paused() || !call.refusal().empty(); }, end);
      has_paused = call.has_paused();
    }
    process.kill();
    return has_paused;
  }

  bool undo(std::uint8_t wire_version, std::uint32_t ready, Duration life) {
    Process& process = computer_.spawn("undo");
    const auto& resumption =
        process.emplace<Resumption>(process.loop(), process.network(), process.store(), wire_version, ready);
    const bool is_done = world_.run_until([&] { return resumption.is_done(); }, world_.now() + life);
    process.kill();
    return is_done;
  }

  void restart(SimMachine& machine, std::uint8_t wire_version) {
    machine.install(wire_version);
    machine.computer().kill_all();
    machine.start();
  }

  bool all_logs(bool (*is_so)(const Tail&)) const {
    return std::ranges::all_of(cluster_.map().runs, [&](const auto& run) {
      const auto fits = [&](const LogLayout& log) { return log.borrowed || is_so(log.tail); };
      return !run.second.under_way() || std::ranges::all_of(run.second.logs, fits);
    });
  }
  bool is_paused() const { return cluster_.map().phase == Phase::paused; }

  void upgrade() {
    const bool strikes_pause = random_.chance(0.5);
    const bool is_taken_back = random_.chance(0.25);
    SimMachine* const forgotten = !is_taken_back && random_.chance(0.3) ? &random_.pick(cluster_.machines()) : nullptr;
    for (SimMachine& machine : cluster_.machines()) machine.install(&machine == forgotten ? kOld : kNew);
    const Sequence before = cluster_.map().sequence();
    if (random_.chance(0.4) && !pause(random_.any_scale(1ms, 300ms))) {
      await("the logs stay closed for a command that has died", [&] {
        world_.run_for(2s);
        return is_paused() || all_logs([](const Tail& tail) { return tail.state == TailState::open; });
      });
      ++tally_["pauses that were killed"];
    }
    if (strikes_pause && forgotten == nullptr) strike_in(random_.any_scale(100us, 500ms));
    await("it never pauses", [&] { return pause(30s); });
    check(is_paused() && all_logs([](const Tail& tail) { return tail.is_final(); }), "paused", "a log has no end");
    expect_stillness(is_taken_back);

    if (!strikes_pause && forgotten == nullptr) strike_in(random_.any_scale(1ms, 4s));
    const std::uint8_t wire_version = is_taken_back ? kOld : kNew;
    const std::uint32_t ready = machines() - (forgotten != nullptr ? 0 : random_.below(2));
    if (random_.chance(0.3)) undo(wire_version, ready, random_.any_scale(1ms, 1s));
    check(undo(wire_version, ready, kPatience), "finishes", "the pause never ends");
    check(cluster_.map().wire_version == wire_version, "one-wire", "the record has the wrong wire");
    cluster_.ask({.verb = Verb::pause, .known = before}, kPatience);
    check(!is_paused(), "paused", "a late copy of the request has paused it again");
    if (forgotten != nullptr) expect_to_wait(*forgotten);
    ++tally_[is_taken_back ? "upgrades taken back" : "upgrades"];
  }

  void expect_stillness(bool take_back) {
    const Position paused = cluster_.map().history.now();
    world_.run_until([] { return false; }, std::max(world_.now(), struck_at_ + kLongestFault) + 3s);
    for (SimMachine& machine : cluster_.machines()) {
      if (take_back) restart(machine, kOld);
    }
    world_.run_for(random_.between(0s, 5s));
    check(cluster_.map().history.now() == paused, "paused", "the record has been written during the pause");
  }

  void expect_to_wait(SimMachine& machine) {
    const auto is_up = [&] {
      const auto& all = cluster_.map().machines;
      return std::ranges::find(all, machine.computer().name(), &Machine::name)->up;
    };
    world_.run_for(5s);
    await("a machine of the old release counts as up", [&] { return !is_up(); });
    world_.run_for(5s);
    check(!is_up(), "one-wire", "a machine of the old release serves");
    restart(machine, kNew);
  }

  void go_over() {
    SwitchOrder order{{{"sky", "sky2", console_.graphs.at("sky2")}, {"core", "core2", console_.graphs.at("core2")}},
                      "now"};
    if (random_.chance(0.5)) {
      const auto second = static_cast<std::int64_t>(sampled() / kRate + random_.between(12, 25));
      order.at = fmt::format("{:%FT%T}", fmt::gmtime(start_s_ + second));
    }
    // Counted in orders, and the first comes at once.
    console_.before_order = [this, strikes = random_.below(6), dies = random_.below(7), given = 0U]() mutable {
      if (given == strikes) strike_in(random_.any_scale(100us, 12s));
      if (given++ == dies) console_.dies_at = world_.now() + random_.any_scale(100us, 12s);
    };
    console_.before_order();
    for (int tries = 0; !give(order); ++tries) check(tries < 5, "finishes", "the switch is refused again and again");
    console_.dies_at = kNever;
    console_.before_order = [] {};
    recording_ = "sky2";
    guest_ = "core2";
  }

  // As the operator who reads what it prints.
  bool give(SwitchOrder& order) {
    try {
      switch_runs(console_, order);
      return true;
    } catch (const SimSwitchConsole::Killed&) {
      spdlog::warn("FAULT the switch is killed");
      ++tally_["switches that were killed"];
      console_.dies_at = kNever;
      if (!console_.printed_time.empty()) order.at = console_.printed_time;
      world_.run_for(random_.any_scale(1ms, 30s));
    } catch (const std::runtime_error& error) {
      const std::string_view said = error.what();
      if (said.find("give a later --at") == said.npos && said.find("or later, or now") == said.npos) throw;
      spdlog::warn("SWITCH {}", said);
      ++tally_["switches that needed a later time"];
      order.at = "now";
    }
    return false;
  }

  void expect_samples(const Status& run, Rounds rounds) {
    for (LogId log = 0; log < run.logs.size(); ++log) {
      Process& process = computer_.spawn("reader");
      auto& view = process.emplace<ClusterView>(process.loop(), process.network(), process.store(),
                                                RunChoice{run.name, run.run});
      await("a recording has no plan", [&] { return !view.plan().logs.empty(); });
      auto& client = process.emplace<ReadClient>(view, log, rounds, false);
      Round next = rounds.first;
      bool has_ended = false;
      std::array<std::byte, kFrameBytes> right{};
      auto& take = process.emplace<std::function<void(std::optional<Frames>)>>();
      take = [&](const std::optional<Frames>& frames) {
        for (has_ended = !frames; frames && next < frames->end(); ++next) {
          fill_samples({}, next, right);
          check(std::ranges::equal(frames->at(next), right), "unbroken", "round {} of {} of {} lacks samples", next,
                run.logs[log].name, run.name);
        }
        if (frames) client.next(take);
      };
      client.next(take);
      world_.run_until([&] { return has_ended; }, world_.now() + kPatience);
      process.kill();
      check(next == rounds.end, "unbroken", "{} of {} ends at {}, before {}", run.logs[log].name, run.name, next,
            rounds.end);
    }
  }

  void expect_output(const Status& run, Round end) {
    check(run.progress() >= end, "unbroken", "{} ends at {}, before {}", run.name, run.progress(), end);
    Visit& visit = visits_.emplace_back(cluster_, computer_, run.name, console_.graphs.at(run.name));
    visit.fill = fill_samples;
    visit.options = run.options;
    visit.run = run.run;
    visit.read_back();
  }

  void judge() {
    const Round end = sampled();
    await("the next runs do not keep up", [&] {
      return std::min(console_.status_of("core2").progress(), console_.status_of("sky2").progress()) > end;
    });
    const Status sky = console_.status_of("sky");
    const Status core = console_.status_of("core");
    const Status next_sky = console_.status_of("sky2");
    const Status next_core = console_.status_of("core2");
    const Guest& guest = next_core.options.guest.value();
    check(!is_under_way(sky.state) && !is_under_way(core.state), "switched", "an old run goes on");
    check(guest.host == next_sky.run, "switched", "the next guest follows the old recording");
    check(next_sky.options.retain == kRetain && next_core.options.retain == kRetain, "options", "a retention is lost");
    expect_samples(sky, {0, guest.from});
    expect_samples(next_sky, {guest.begins(), end});
    expect_output(core, guest.from);
    expect_output(next_core, end);
  }

  World& world_;
  Random& random_;
  Tally& tally_;
  SimCluster cluster_;
  Computer& computer_;
  Outages outages_;
  Sky sky_;
  SimSwitchConsole console_;
  std::int64_t start_s_ = (computer_.unix_time() + kFirstSample) / 1s;
  std::string recording_ = "sky";
  std::string guest_ = "core";
  Time struck_at_ = -kLongestFault;
  std::deque<Visit> visits_;
  ClusterMap narrated_;
};

}  // namespace

Verdict run_upgrades_trial(std::uint64_t seed, Tally& tally, bool verbose) {
  return verdict_on<Trial>(seed, tally, verbose);
}

}  // namespace tidelock::sim
