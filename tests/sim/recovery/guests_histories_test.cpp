// A host whose history forks, and what becomes of its guest. Bugs 1202 and 1271.
#include "client/guest_planner.hpp"
#include "client/rerun_planner.hpp"
#include "support/histories.hpp"

namespace tidelock::sim {
namespace {

using testing::ElementsAre;

struct AGuestsHost : Histories {
  const Group early{"m0", "m2", "m4"};
  const Group late{"m1", "m3", "m5"};
  const Graph sky =
      parse_graph("node = [{ name = 'dish', stage = 'input', frame = 16 }]", "sky.toml", cluster.workload().catalog);

  static std::string input(char voice, Round end) { return frames({0, kCommon}, 'c') + frames({kCommon, end}, voice); }
  Status status_of(const std::string& name) { return cluster.ask({.run = id_of(name)}, 10s).value(); }
  void resume_host() { ASSERT_TRUE(cluster.submit(sky, {.clock = options.clock}, 20s, "sky")); }

  void feed_host(Rounds rounds, char voice) {
    chosen = {"sky"};
    ASSERT_TRUE(feed(rounds, frames(rounds, voice)));
    world.run_for(10s);
  }

  void SetUp() override {
    cluster.add_machines(6);
    world.run_for(2s);
    resume_host();
    world.run_for(1s);
    options.guest = plan_guest(graph, cluster.map().runs.at(id_of("sky")), sky);
    resume();
    feed_host({0, kCommon}, 'c');
  }

  bool seal_host_if_closed() {
    world.run_for(10s);
    const RunId host = id_of("sky");
    const Tail tail = cluster.map().runs.at(host).logs[kFeed].tail;
    if (tail.state == TailState::open) return false;
    EXPECT_TRUE(cluster.ask({.verb = Verb::seal, .run = host, .log = kFeed, .epoch = tail.epoch}, 10s));
    world.run_for(3s);
    return true;
  }

  // It waits for machines that may have saved output from the input that was given up.
  void give_up_guests_output() {
    const RunId guest = id_of("pair");
    const std::vector<Abandoned> tails = cluster.map().runs.at(guest).logs[kOutput].abandoned;
    for (const Abandoned& old : tails)
      ASSERT_TRUE(cluster.ask({.verb = Verb::seal, .run = guest, .log = kOutput, .epoch = old.epoch}, 10s));
  }

  void meet() {
    leave_on(all());
    if (cluster.map().phase == Phase::suspended) recover(6);
    world.run_for(40s);
  }

  // Of every version of the guest, as far as its input went.
  std::set<std::string> outputs() {
    std::set<std::string> found;
    for (const std::string& name : names()) {
      chosen = {name};
      if (!name.starts_with("pair")) continue;
      const std::string output = read(kOutput, {0, kForever});
      found.insert(output.substr(0, output.size() / kFrameBytes / 100 * 100 * kFrameBytes));
    }
    return found;
  }

  void expect_guest_to_go_on(Round from) {
    EXPECT_THAT(names(), ElementsAre("pair", "sky"));
    EXPECT_EQ(status_of("pair").failure, "");
    feed_host({from, from + 100}, 'a');
    EXPECT_TRUE(outputs() == std::set{output_for(input('a', from + 100))});
  }
};

enum class Taken : std::uint8_t { before_the_move, after_the_move, with_host_stopped, with_both_stopped };

// The late machines go on alone, and then the early ones, from a snapshot of etcd.
struct AGuestsHostForks : AGuestsHost, testing::WithParamInterface<Taken> {
  void split(char second_voice, Round second_end) {
    if (GetParam() != Taken::before_the_move) leave_on(late), world.run_for(10s);
    if (GetParam() >= Taken::with_host_stopped) {
      leave_on(all());
      world.run_for(20s);
      if (GetParam() == Taken::with_both_stopped) order(Verb::stop, "pair");
      order(Verb::stop, "sky");
      world.run_for(5s);
    }
    const Etcd::Image snapshot = world.etcd().snapshot();
    const auto go_on_with = [&](char voice, Round end) {
      if (GetParam() >= Taken::with_host_stopped) resume_host();
      if (GetParam() == Taken::with_both_stopped) resume();
      if (seal_host_if_closed()) give_up_guests_output();
      feed_host({kCommon, end}, voice);
      ASSERT_GE(status_of("pair").logs[kOutput].committed, end);
    };
    leave_on(late);
    go_on_with('a', 600);
    restart_with(snapshot, early);
    go_on_with(second_voice, second_end);
  }

  void expect_both(Round second_end) {
    const std::set wanted{output_for(input('a', 600)), output_for(input('b', second_end))};
    EXPECT_TRUE(outputs() == wanted) << testing::PrintToString(names());
    EXPECT_THAT(status_of("pair").failure, testing::HasSubstr("other input"));
  }
};

TEST_P(AGuestsHostForks, AndBothOutputsAreKept) {
  split('b', 700);
  meet();
  expect_both(700);
}

TEST_P(AGuestsHostForks, AndBothOutputsAreKeptThoughEtcdIsLostAgain) {
  split('b', 500);
  restart_with({}, all());
  meet();
  expect_both(500);
}

TEST_P(AGuestsHostForks, AndBothOutputsAreKeptThoughTheDisksReturnOneByOne) {
  split('b', 700);
  for (const std::string& name : late) {
    cluster.machine(name).start();
    world.run_for(5s);
    if (cluster.map().phase == Phase::suspended) recover(4);
    world.run_for(25s);
  }
  expect_both(700);
}

TEST_P(AGuestsHostForks, ButTheGuestGoesOnIfTheBytesAreTheSame) {
  split('a', 700);
  meet();
  expect_guest_to_go_on(700);
}

INSTANTIATE_TEST_SUITE_P(Snapshot, AGuestsHostForks,
                         testing::Values(Taken::before_the_move, Taken::after_the_move, Taken::with_host_stopped,
                                         Taken::with_both_stopped));

// Bug 1486.
TEST_F(AGuestsHost, WhoseForcedSealIsUndoneKeepsItsGuest) {
  leave_on(late);
  world.run_for(10s);
  const Etcd::Image snapshot = world.etcd().snapshot();
  feed_host({kCommon, 600}, 'a');
  restart_with(snapshot, early);
  seal_host_if_closed();
  ASSERT_EQ(status_of("sky").logs[kFeed].committed, kCommon);
  meet();
  expect_guest_to_go_on(600);
}

// In a backup the guest makes rounds, and its host is deleted. Then the original disks bring the host back.
// The parameter is whether the host had been stopped before the backup. Bug: 2241
struct AGuestOfABackup : AGuestsHost, testing::WithParamInterface<bool> {
  using Disks = std::vector<Drive::Image>;
  Disks original;

  Disks copy_disks() {
    cut_all_power();
    Disks disks;
    for (SimMachine& each : cluster.machines()) disks.push_back(each.computer().drive().snapshot());
    return disks;
  }
  void start_with(const Disks& disks) {
    cut_all_power();
    auto disk = disks.begin();
    for (SimMachine& each : cluster.machines()) each.computer().drive().restore(*disk++);
    meet();
  }
  void go_back_to_the_backup() {
    order(Verb::stop, "pair");
    feed_host({kCommon, 600}, 'a');
    if (GetParam()) order(Verb::stop, "sky");
    world.run_for(3s);
    const Disks backup = copy_disks();
    const Etcd::Image etcd = world.etcd().snapshot();
    meet();
    ASSERT_TRUE(cluster.ask({.verb = Verb::pin, .run = id_of("sky"), .name = "burst", .span = {0, 100}}, 10s));
    original = copy_disks();
    cluster.restore_etcd(etcd);
    start_with(backup);
    resume();
    world.run_for(10s);
  }
  void delete_the_host_and_bring_it_back() {
    for (const char* name : {"pair", "sky"}) order(Verb::stop, name);
    world.run_for(3s);
    order(Verb::remove, "sky");
    start_with(original);
    ASSERT_EQ(input_of("sky"), input('a', 600));
  }
};

TEST_P(AGuestOfABackup, FollowsTheHostThatHasAllItsInput) {
  go_back_to_the_backup();
  delete_the_host_and_bring_it_back();
  EXPECT_EQ(status_of("pair").options.guest->host, id_of("sky"));
  world.run_for(20s);
  EXPECT_TRUE(outputs() == std::set{output_for(input('a', 600))}) << to_text(status_of("pair"));
}

TEST_P(AGuestOfABackup, IsAuditedFromTheInputOfTheHostThatIsBack) {
  go_back_to_the_backup();
  delete_the_host_and_bring_it_back();
  const Status guest = status_of("pair");
  const std::optional<Status> host = cluster.ask({.run = guest.options.guest->host}, 10s);
  ASSERT_TRUE(host);
  const Original source{guest, graph, with_shared_feeds(guest, *host)};
  const RunOptions audit = plan_reruns(source, graph, {.audit = true, .at_once = 1}).at(0);
  EXPECT_EQ(audit.rerun->cuts.at(0), 0U);
  EXPECT_GE(audit.rounds, 600U);
  ASSERT_TRUE(cluster.submit(graph, audit, 10s, "audit"));
  world.run_for(10s);
  const Status verdict = status_of("audit");
  EXPECT_EQ(verdict.state, RunState::done) << to_text(verdict);
  EXPECT_FALSE(verdict.findings.first);
  EXPECT_FALSE(verdict.findings.compared == Compared{});
}

TEST_P(AGuestOfABackup, DoesNotFollowAHostThatLacksSome) {
  go_back_to_the_backup();
  resume_host();
  feed_host({600, 601}, 'b');
  delete_the_host_and_bring_it_back();
  EXPECT_NE(status_of("pair").options.guest->host, id_of("sky"));
}

INSTANTIATE_TEST_SUITE_P(HostStopped, AGuestOfABackup, testing::Bool());

// Bug: 1943
struct AGuestWhoseMachinesMissAForcedSeal : AGuestsHost {
  void feed_host_again(char voice) {
    leave_on(late);
    world.run_for(10s);
    const Etcd::Image snapshot = world.etcd().snapshot();
    feed_host({kCommon, 600}, 'a');
    restart_with(snapshot, early);
    ASSERT_TRUE(seal_host_if_closed());
    feed_host({kCommon, 600}, voice);
    const Status status = status_of("pair");
    EXPECT_LT(status.logs[kOutput].committed, kCommon + 100);
    EXPECT_THAT(status.problems, testing::Contains(testing::HasSubstr("output out is closed until")));
  }
};

TEST_F(AGuestWhoseMachinesMissAForcedSeal, SavesNothingFromOtherInputAndEndsWhenTheyReturn) {
  feed_host_again('b');
  meet();
  EXPECT_THAT(status_of("pair").failure, testing::HasSubstr("other input"));
  EXPECT_TRUE(outputs() == std::set{output_for(input('a', 600))}) << testing::PrintToString(names());
}

TEST_F(AGuestWhoseMachinesMissAForcedSeal, GoesOnWhenTheyReturnIfTheInputIsTheSame) {
  feed_host_again('a');
  meet();
  expect_guest_to_go_on(600);
}

// Bug 2261. Since the seal the guest has read input but saved nothing, so its version from before takes its place.
struct AGuestsOldVersionReturns : AGuestsHost {
  void after_the_host_is_fed_again(char voice) {
    while (id_of("pair") > id_of("sky") && !HasFailure()) {  // Versions are taken in by the order of their ids.
      order(Verb::stop, "pair");
      world.run_for(2s);
      order(Verb::remove, "pair");
      resume();
    }
    leave_on(late);
    world.run_for(10s);
    const Etcd::Image snapshot = world.etcd().snapshot();
    feed_host({kCommon, 600}, 'a');
    restart_with(snapshot, {"m2"});
    leave_on(early);
    seal_host_if_closed();
    cluster.node_process(kMixer)->pause();
    ASSERT_TRUE(feed({kCommon, 600}, frames({kCommon, 600}, voice)));
    world.run_for(500ms);
    const NodeStatus dish = status_of("pair").nodes[0];
    ASSERT_GT(dish.report.round, kCommon);
    ASSERT_EQ(status_of("pair").logs[kOutput].committed, kCommon + kDelay);
    ASSERT_NE(cluster.map().machines[dish.machine].incarnation, cluster.map().coordinator.incarnation);
    start_all();
    const auto is_one_back = [&] { return std::ranges::count(cluster.map().machines, true, &Machine::up) > 3; };
    ASSERT_TRUE(world.run_until(is_one_back, world.now() + 2s));
    machine(dish.machine).computer().pause_all();  // So that its last report still tells of that round.
    world.run_for(100ms);
    machine(dish.machine).computer().resume_all();
    meet();
  }
};

TEST_F(AGuestsOldVersionReturns, AndGoesOnIfTheBytesAreTheSame) {
  after_the_host_is_fed_again('a');
  expect_guest_to_go_on(600);
}

TEST_F(AGuestsOldVersionReturns, AndFailsIfTheyDiffer) {
  after_the_host_is_fed_again('b');
  EXPECT_THAT(status_of("pair").failure, testing::HasSubstr("other input"));
}

TEST_F(AGuestsHost, ThatWasServedFromABackupAndLostNothingKeepsItsGuest) {
  cut_all_power();
  const Etcd::Image etcd = world.etcd().snapshot();
  Drive& drive = cluster.machine("m0").computer().drive();
  const Drive::Image backup = drive.snapshot();
  leave_on(all());
  feed_host({kCommon, 600}, 'a');
  cut_all_power();
  drive.restore(backup);
  restart_with(etcd, {"m0"});
  meet();
  expect_guest_to_go_on(600);
}

}  // namespace
}  // namespace tidelock::sim
