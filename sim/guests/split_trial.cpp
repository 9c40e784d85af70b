#include "guests/split_trial.hpp"

#include "client/guest_planner.hpp"
#include "client/read_client.hpp"
#include "cluster/sim_source.hpp"
#include "graph/graph_file.hpp"
#include "guests/visit.hpp"
#include "hunt/random_graph.hpp"
#include "world/violation.hpp"

namespace tidelock::sim {
namespace {

constexpr Duration kPatience = 120s;
constexpr Round kRate = 20;

class SplitTrial {
 public:
  SplitTrial(World& world, Tally& tally)
      : world_(world), random_(world.random()), tally_(tally), cluster_(world), computer_(world.add_computer("c0")) {}
  ~SplitTrial() {
    for (Computer& computer : world_.computers()) computer.kill_all();
  }

  void run() {
    cluster_.on_new_plan = [this](const Plan&) { narrate(narrated_, cluster_.map()); };
    cluster_.add_machines(random_.chance(0.5) ? 4 : 6, {.cores = 2});
    Half first;
    Half second;
    for (SimMachine& machine : cluster_.machines()) second.push_back(&machine);
    while (first.size() < second.size()) std::erase(second, first.emplace_back(second[random_.below(second.size())]));
    begin();

    std::optional<Etcd::Image> snapshot;
    if (random_.chance(0.5)) snapshot = world_.etcd().snapshot();
    for (SimMachine* machine : second) machine->computer().cut_power();
    reopen_feeds();
    if (!snapshot) snapshot = world_.etcd().snapshot();
    read_for_a_while();

    for (SimMachine* machine : first) machine->computer().cut_power();
    cluster_.restore_etcd(*snapshot);
    if (random_.chance(0.7)) voice_ = "again";
    for (SimMachine* machine : second) machine->start();
    reopen_feeds();
    read_for_a_while();

    bring_back(first);
    for (const Reading& reading : readings_) find(reading);
    for (const RunSummary& run : ask({Verb::list}).runs) {
      if (std::ranges::count(runs_, run.run) == 0)
        ++tally_[run.name.starts_with("sky") ? "forks of hosts" : "forks of guests"];
      if (run.run != runs_[0] && run.state == RunState::running) ++tally_["guests that went on"];
    }
  }

 private:
  using Half = std::vector<SimMachine*>;
  struct Reading {
    RunId run = 0;
    LogId log = 0;
    std::string bytes;  // From round 0.
  };

  Status ask(const Request& request) {
    const std::optional<Status> answer = cluster_.ask(request, kPatience);
    check(answer.has_value(), "finishes", "a request has no answer");
    return answer.value();
  }

  void begin() {
    const auto machines = static_cast<std::uint32_t>(cluster_.machines().size());
    while (graph_.feeds.empty())
      graph_ = parse_graph(draw_small_graph(random_, machines, 128), "guest.toml", built_in_stages());
    std::string text;
    for (const LogSpec& feed : graph_.feeds)
      text += fmt::format("[[node]]\nname = '{}'\nstage = 'input'\nframe = {}\nsource = '{{from}}'\n", feed.name,
                          feed.frame_bytes);
    cluster_.workload().run_source = [this](const SourceJob& job, SimSource& source) {
      const LogSpec feed = *std::ranges::find(graph_.feeds, job.feeds.at(0), &LogSpec::name);
      source.print([feed, round = Round{std::stoull(job.command)}, voice = voice_]() mutable {
        return Buffer::build(feed.frame_bytes,
                             [&](std::span<std::byte> to) { fill_feed(feed.name + voice, round++, to); });
      });
    };
    const Graph sky = parse_graph(text, "sky.toml", built_in_stages());
    start("sky", sky, {.clock = {.rate = kRate}, .machines = machines, .sources = sky.sources});
    for (const std::uint64_t guests = random_.between(1, 2); runs_.size() <= guests;) {
      RunOptions options{.clock = {.rate = kRate}, .stride = random_.any_scale(4, 64)};
      options.guest = plan_guest(graph_, cluster_.map().runs.at(runs_[0]), sky);
      start(fmt::format("g{}", runs_.size()), graph_, options);
    }
    world_.run_for(random_.between(1s, 4s));
  }

  void start(const std::string& name, const Graph& graph, const RunOptions& options) {
    const RunId run = runs_.emplace_back(cluster_.submit(graph, options, kPatience, name).value().run);
    const auto has_started = [&] { return cluster_.map().runs.at(run).has_started(); };
    check(world_.run_until(has_started, world_.now() + kPatience), "finishes", "{} never starts", name);
  }

  void reopen_feeds() {
    world_.run_for(random_.between(3s, 8s));
    for (LogId feed = 0; feed < graph_.feeds.size(); ++feed) {
      const Tail tail = cluster_.map().runs.at(runs_[0]).logs[feed].tail;
      if (!tail.is_being_sealed()) continue;
      ask({.verb = Verb::seal, .run = runs_[0], .log = feed, .epoch = tail.epoch});
      ++tally_["forced seals"];
    }
  }

  // A run that is closed can be found only by its name.
  Process& read(Reading& reading, bool follow, const std::string& name = "") {
    Process& process = computer_.spawn("reader");
    auto& view =
        process.emplace<ClusterView>(process.loop(), process.network(), process.store(), RunChoice{name, reading.run});
    auto& client = process.emplace<std::optional<ReadClient>>();
    auto& take = process.emplace<std::function<void(std::optional<Frames>)>>();
    take = [&](const std::optional<Frames>& frames) {
      if (!frames) return process.kill();
      for (Round round = frames->first; round < frames->end(); ++round)
        reading.bytes += Buffer::copy_of(frames->at(round)).text();
      client->next(take);
    };
    process.emplace<Ticker>(process.loop(), 50ms, [&, follow] {
      if (!client && !view.plan().logs.empty())
        client.emplace(view, reading.log, Rounds{0, kForever}, follow).next(take);
    });
    process.on_failure = [](const std::string&) {};  // What it has been given until then counts.
    return process;
  }

  void read_for_a_while() {
    for (const RunId run : runs_) {
      for (LogId log = 0; log < graph_.log_count(); ++log) {
        if (graph_.is_feed(log) == (run == runs_[0])) read(readings_.emplace_back(Reading{run, log}), true);
      }
    }
    world_.run_for(random_.between(2s, 15s));
    computer_.kill_all();
  }

  void bring_back(const Half& half) {
    const bool one_by_one = random_.chance(0.4);
    if (!one_by_one && random_.chance(0.3)) cluster_.restore_etcd({});
    for (SimMachine* machine : half) {
      machine->start();
      if (!one_by_one && machine != half.back()) continue;
      world_.run_for(5s);
      if (cluster_.map().phase == Phase::suspended) ask({.verb = Verb::recover});
      world_.run_for(random_.between(0s, 10s));
    }
    world_.run_for(30s);
  }

  void find(const Reading& wanted) {
    std::size_t most = 0;
    for (const RunSummary& run : ask({Verb::list}).runs) {
      if (family_of(run.run) != family_of(wanted.run)) continue;
      Reading found{run.run, wanted.log};
      const Process& reader = read(found, false, run.name);
      world_.run_until([&] { return !reader.alive() || found.bytes.size() >= wanted.bytes.size(); },
                       world_.now() + 30s);
      computer_.kill_all();
      most = std::max<std::size_t>(most, std::ranges::mismatch(wanted.bytes, found.bytes).in1 - wanted.bytes.begin());
    }
    const LogSpec& log = graph_.log(wanted.log);
    check(most == wanted.bytes.size(), "readable",
          "{} rounds of {} of run {:x} were read, and no run has more than {} of them",
          wanted.bytes.size() / log.frame_bytes, log.name, wanted.run, most / log.frame_bytes);
  }

  World& world_;
  Random& random_;
  Tally& tally_;
  SimCluster cluster_;
  Computer& computer_;
  Graph graph_;              // The guests'. The host has its feeds, in the same order.
  std::string voice_;        // What the sources' bytes are made from.
  std::vector<RunId> runs_;  // The host comes first.
  std::deque<Reading> readings_;
  ClusterMap narrated_;
};

}  // namespace

Verdict run_split_trial(std::uint64_t seed, Tally& tally, bool verbose) {
  return verdict_on<SplitTrial>(seed, tally, verbose);
}

}  // namespace tidelock::sim
