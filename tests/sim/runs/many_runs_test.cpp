// What a cluster's past costs it: a thousand runs that have ended, or one whose records no single value could hold.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "client/read_client.hpp"
#include "core/codec.hpp"
#include "graph/graph_file.hpp"
#include "hunt/narrator.hpp"
#include "operators/stock.hpp"

namespace tidelock::sim {
namespace {

constexpr Round kRounds = 2;

// Each feed goes to one node, and so to one output.
std::string fan_in(int feeds, const std::string& prefix = "dish") {
  std::string text =
      "[[node]]\nname = 'sum'\nstage = 'mix'\nparams.seed = 1\n[[output]]\nname = 'out'\nfrom = 'sum'\nframe = 4\n";
  for (int feed = 0; feed < feeds; ++feed) {
    text += fmt::format(
        "[[node]]\nname = '{1}{0}'\nstage = 'input'\n[[link]]\nfrom = '{1}{0}'\nto = 'sum'\nframe = 4\ndelay = "
        "1\nbound = 64\n",
        feed, prefix);
  }
  return text;
}

class Observatory {
 public:
  explicit Observatory(std::size_t machines) { cluster.add_machines(machines); }

  Graph graph_of(int feeds) { return parse_graph(fan_in(feeds), "fan.toml", cluster.workload().catalog); }
  bool await(const std::function<bool()>& done, Duration patience = 60s) {
    for (const Time deadline = world.now() + patience; !done() && world.now() < deadline;) world.run_for(100ms);
    return done();
  }
  bool await_clean_status(Duration patience = 60s) {
    return await([&] { return cluster.status().value().problems.empty(); }, patience);
  }
  RunId observe(const Graph& graph, const std::string& name) {
    const auto machines = static_cast<std::uint32_t>(cluster.machines().size());
    cluster.submit(graph, {.rounds = kRounds, .synthetic = 1, .machines = machines}, 60s, name).value();
    EXPECT_TRUE(await([&] { return cluster.plan().state == RunState::done && cluster.plan().is_at_rest(); }));
    EXPECT_TRUE(await_clean_status());
    return cluster.plan().run;
  }
  std::size_t bytes_in_etcd(RunId run) {
    std::size_t bytes = 0;
    for (const auto& [key, value] : world.etcd().peek(Scan{records_prefix(run), kAbsent, {}, SIZE_MAX}).values)
      bytes += key.size() + value.size();
    return bytes;
  }
  bool has_two_copies(RunId run, const Graph& graph) {
    const Stock stock(cluster, run, graph);
    for (LogId log = 0; log < graph.log_count(); ++log) {
      if (stock.copies_of_round(log, kRounds - 1, {}) < 2) return false;
    }
    return true;
  }

  World world{1, Weather{}};
  Narrator silence{world, false};
  SimCluster cluster{world};
};

// Puts a copy of a closed run in etcd and on the drives, under another id.
void clone(Observatory& site, Plan plan, IndexEntry entry, RunId id, const std::vector<Drive::Image>& originals) {
  const RunId original = std::exchange(plan.run, id);
  entry.run = id;
  entry.name = plan.name = fmt::format("night{}", id);
  plan.seen.go_on_to(plan.stamp());
  Records records;
  entry.digest = to_records(plan, records);
  records[entry.key()] = encode(entry);
  for (const auto& [key, value] : records) site.world.etcd().put(key, value, kAnyRevision);
  for (std::size_t machine = 0; machine < originals.size(); ++machine) {
    Drive& drive = site.cluster.machines()[machine].computer().drive();
    drive.plant(PlanFileName::of(site.cluster.map(), plan).path(),
                Buffer::join(encode_plan_file(site.cluster.map(), plan)).text());
    plant_copy(drive, originals[machine], original, plan);
  }
}

struct Failover {
  Duration gap{};      // The longest in the live run's output, at its reader.
  Etcd::Load at_rest;  // In a second.
  Etcd::Load in_failover;
  Etcd::Load in_mending;
  Duration mending{};
};

class ManyRuns {
 public:
  static constexpr RunId kFirstId = 1000;

  ManyRuns(int runs, int feeds) : runs_(runs), graph_(site_.graph_of(feeds)) {
    const RunId original = site_.observe(graph_, "original");
    const Plan plan = site_.cluster.plan();
    site_.cluster.submit(site_.graph_of(4), {.clock = {Pacing::elastic, 200}, .synthetic = 1}, 60s, "live").value();
    const auto is_closed = [&] { return !site_.cluster.map().open.contains(original); };
    EXPECT_TRUE(site_.await(is_closed));
    const auto entry = decode<IndexEntry>(site_.world.etcd().peek(IndexEntry::key_of("original")).value);
    std::vector<Drive::Image> images;
    for (SimMachine& machine : site_.cluster.machines()) images.push_back(machine.computer().drive().snapshot());
    for (int i = 0; i < runs; ++i) clone(site_, plan, entry, kFirstId + i, images);
    // A new coordinator reads the index, and new agents list their plans.
    for (SimMachine& machine : site_.cluster.machines()) machine.computer().kill_all();
    for (SimMachine& machine : site_.cluster.machines()) machine.start();
    EXPECT_TRUE(site_.await_clean_status(1h));
    EXPECT_EQ(site_.cluster.ask({Verb::list}, 10s).value().runs.size(), runs + 2);
    site_.world.run_for(5s);
  }

  // The coordinator's machine is lost for good, and its drive with it.
  Failover lose_the_coordinator() {
    Failover result;
    Process& reader = site_.world.add_computer("reader").spawn("read");
    auto& view = reader.emplace<ClusterView>(reader.loop(), reader.network(), reader.store());
    site_.await([&] { return !view.plan().logs.empty(); });
    follow(reader.emplace<ReadClient>(view, view.plan().find_log("out", false), Rounds{0, kForever}, true));
    site_.world.run_for(2s);
    result.at_rest = load_of([&] { site_.world.run_for(20s); });
    gap_ = {};
    Computer& victim = site_.cluster.machine(site_.cluster.map().coordinator.name).computer();
    victim.cut_power();
    victim.drive().wipe();
    result.in_failover = load_of([&] { site_.world.run_for(2s); });
    result.gap = std::max(gap_, site_.world.now() - read_at_);
    reader.kill();
    const Time began = site_.world.now();
    site_.cluster.ask({.verb = Verb::set_standing, .machine = victim.name(), .standing = Standing::forgotten}, 10s);
    result.in_mending = load_of([&] { EXPECT_TRUE(site_.await_clean_status(1h)); });
    result.mending = site_.world.now() - began;
    for (int i = 0; i < runs_; ++i) EXPECT_TRUE(site_.has_two_copies(kFirstId + i, graph_)) << i;
    fmt::print(
        "{} ended runs: gap {} ms; etcd's calls and bytes a second: at rest {} {}, failover {} {}, mending {} {} for "
        "{} s\n",
        runs_, result.gap / 1ms, result.at_rest.calls, result.at_rest.bytes, result.in_failover.calls,
        result.in_failover.bytes, result.in_mending.calls, result.in_mending.bytes, result.mending / 1s);
    return result;
  }

 private:
  void follow(ReadClient& client) {
    client.next([this, &client](const std::optional<Frames>&) {
      gap_ = std::max(gap_, site_.world.now() - std::exchange(read_at_, site_.world.now()));
      follow(client);
    });
  }

  Etcd::Load load_of(const Task& work) {
    const auto [before, began] = std::pair(site_.world.etcd().load(), site_.world.now());
    work();
    const Etcd::Load after = site_.world.etcd().load();
    const Duration took = site_.world.now() - began;
    return {(after.calls - before.calls) * 1000 / (took / 1ms), (after.bytes - before.bytes) * 1000 / (took / 1ms)};
  }

  Observatory site_{5};
  int runs_;
  Graph graph_;
  Duration gap_{};
  Time read_at_{};
};

void compare_failovers(int runs, int feeds) {
  const Failover few = ManyRuns(0, feeds).lose_the_coordinator();
  const Failover many = ManyRuns(runs, feeds).lose_the_coordinator();
  EXPECT_LE(many.gap, few.gap + 100ms);  // The coordinator's pulse has that period.
  EXPECT_LE(many.at_rest.calls, few.at_rest.calls + 10);
  EXPECT_LE(many.in_failover.calls, few.in_failover.calls * 3 / 2);
  EXPECT_LE(many.in_mending.calls, 200U);
  EXPECT_LE(many.in_mending.bytes, 2 * kMiB);
}

TEST(ManyRuns, ThoseThatHaveEndedNeitherSlowAFailoverNorLoadEtcdAndAreAllMended) { compare_failovers(150, 2); }
TEST(ManyRuns, NorDoThoseOfManyFeeds) { compare_failovers(8, 64); }
// It takes too long for every change. Run it with --gtest_also_run_disabled_tests.
TEST(ManyRuns, DISABLED_NorDoAThousandOf512Feeds) { compare_failovers(1000, 512); }

TEST(LargeRecords, ARunOfMoreThanAMiBIsRunMendedAndRecovered) {
  Observatory site(3);
  const Graph graph = parse_graph(fan_in(3400, std::string(120, 'x')), "fan.toml", site.cluster.workload().catalog);
  const RunId run = site.observe(graph, "large");
  fmt::print("{} logs, {} bytes of records\n", graph.log_count(), site.bytes_in_etcd(run));
  EXPECT_GT(site.bytes_in_etcd(run), Store::kMaxValueBytes);

  site.cluster.machines()[1].computer().cut_power();
  site.cluster.machines()[1].computer().drive().wipe();
  site.cluster.restore_etcd({});
  site.cluster.machines()[1].start();
  ASSERT_TRUE(site.await([&] { return site.cluster.map().phase == Phase::suspended; }));
  site.cluster.ask({.verb = Verb::recover, .options = {.machines = 3}}, 60s).value();
  EXPECT_TRUE(site.await_clean_status());
  EXPECT_EQ(site.cluster.plan().run, run);
  EXPECT_TRUE(site.has_two_copies(run, graph));
}

TEST(ManyRuns, AQuestionThatCrossesTheClosingOfItsRunIsAnsweredInFull) {
  Observatory site(3);
  const RunId run = site.observe(site.graph_of(1), "first");
  site.observe(site.graph_of(1), "second");
  Process& client = site.world.add_computer("client").spawn("status");
  auto& view = client.emplace<ClusterView>(client.loop(), client.network(), client.store());
  ASSERT_EQ(site.cluster.ask({.run = run}, 10s).value().name, "first");
  site.world.weather().etcd.least = 50ms;  // The coordinator is slow to hear that etcd has taken its write.
  ASSERT_TRUE(site.world.run_until([&] { return !site.cluster.map().runs.contains(run); }, site.world.now() + 60s));
  site.world.run_for(30ms);

  std::string name = "no answer";
  client.emplace<ControlCall>(view, Request{.run = run}, [&](const Answer& answer) { name = answer.status.name; });
  site.world.run_for(5s);
  EXPECT_EQ(name, "first");
}

}  // namespace
}  // namespace tidelock::sim
