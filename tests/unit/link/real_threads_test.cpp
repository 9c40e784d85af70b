// Real nodes on real threads over one mapping, so that ThreadSanitizer sees every frame, bell, turn and loan. The
// simulator runs the same code, but never stops a node in the middle of a step.
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <list>
#include <thread>

#include "agent/cell/wiring.hpp"
#include "cluster/sim_memory.hpp"
#include "graph/graph_file.hpp"
#include "graph/reference_run.hpp"
#include "hunt/random_graph.hpp"
#include "linux/host/mapped_region.hpp"
#include "node/node.hpp"

namespace tidelock {
namespace {

constexpr Round kRounds = 1500;
constexpr Duration kPatience = 60s;  // With no frame at all. Only a lost wake-up takes so long.

Graph draw_graph(std::uint64_t seed) {
  sim::Random random(seed);
  return parse_graph(sim::draw_crowded_graph(random, 2, 512), "crowd.toml", built_in_stages());
}

// With as many cores as still leave the machine crowded.
Plan all_on_one_machine(const Graph& graph, double rate) {
  Plan plan;
  plan.machines = {{.cores = static_cast<std::uint32_t>(graph.nodes.size() / 8), .core_set = 1}};
  plan.placement.resize(graph.nodes.size());
  plan.cuts.resize(graph.nodes.size());
  plan.options.rounds = kRounds;
  plan.options.clock = {Pacing::elastic, rate};
  return plan;
}

void run_node(const Graph& graph, NodeId id, const Assignment& assignment, const MappedRegion& agents_view) {
  const Catalog catalog = built_in_stages();
  const Setup shape = setup_of(graph, id);
  sim::HeapMemory<SharedMemory> control(control_block_bytes(false) + FingerprintRing::bytes({kLongestStride}));
  Node node({id, graph.nodes[id], shape.input_bytes, shape.port_bytes}, *catalog.find(graph.nodes[id].stage), control,
            {});
  const auto region = std::make_shared<MappedRegion>(agents_view);
  region->enter(assignment);
  node.assign(assignment, region, {}, monotonic_now());
  while (!node.superseded()) {
    node.begin_turn(monotonic_now());
    const std::optional<Sleep> sleep = node.end_turn(monotonic_now());
    sleep ? region->sleep(sleep->until) : region->carry_on();
  }
}

// The test's own thread is the agent: it fills the feeds' rings, and compares the outputs' with the reference.
class CrowdOfThreads {
 public:
  CrowdOfThreads(std::uint64_t seed, double rate)
      : graph_(draw_graph(seed)),
        feeds_(synthetic_feeds(graph_, 1)),
        wiring_(graph_, cut_shape(graph_), all_on_one_machine(graph_, rate), 0),
        region_(Mapping::create("crowd", wiring_.region_bytes), {agent_bell_.get(), -1}),
        expected_(graph_.log_count()) {
    for (ReferenceRun reference(graph_, built_in_stages(), feeds_); reference.round() < kRounds;) {
      reference.step();
      for (std::uint32_t output = 0; output < graph_.outputs.size(); ++output) {
        expected_[graph_.log_of_output(output)].push_back(Buffer::copy_of(reference.output(output)));
      }
    }
    wiring_.prepare(region_);
    region_.header().schedule_origin_ns = monotonic_now().count();
    for (const auto& [id, assignment] : wiring_.nodes) {
      threads_.emplace_back(run_node, std::cref(graph_), id, std::cref(assignment), std::cref(region_));
    }
  }
  ~CrowdOfThreads() { region_.supersede(wiring_.scheduler.bells); }

  void run(bool tending) {
    ASSERT_TRUE(region_.has_scheduler());
    for (Time moved_at = monotonic_now(); !finished();) {
      region_.bell(kAgentBell).waiting_for = kAnything;
      const Round before = compared_;
      for (const auto& [log, placed] : wiring_.logs) {
        graph_.is_feed(log) ? fill(log, {region_, placed.ring}) : drain(log, {region_, placed.ring});
      }
      if (testing::Test::HasFailure()) return;
      if (compared_ > before) moved_at = monotonic_now();
      ASSERT_LT(monotonic_now() - moved_at, kPatience) << "the graph has stopped";
      if (tending) region_.tend();
      wait_for_bell();
    }
  }

 private:
  // Nodes far upstream have rounds left when the outputs are complete, and must get through those too.
  bool finished() {
    return compared_ == kRounds * graph_.outputs.size() && std::ranges::all_of(wiring_.links, [&](const auto& link) {
             return Ring(region_, link.second.ring).read() == kRounds &&
                    Ring(region_, link.second.ring).occupancy() == graph_.links[link.first].delay;
           });
  }

  void fill(LogId log, Ring ring) {
    const Round end = std::min(ring.room_end(), kRounds);
    if (ring.written() == end) return;
    for (Round round = ring.written(); round < end; ++round) {
      feeds_(log, round, {ring.slot(round), ring.place().frame_bytes});
    }
    ring.publish_written(end);
    ring.notify_reader();
  }

  void drain(LogId log, Ring ring) {
    const Round end = ring.written();
    if (ring.read() == end) return;
    for (Round round = ring.read(); round < end; ++round, ++compared_) {
      const ByteView frame(ring.slot(round), ring.place().frame_bytes);
      ASSERT_TRUE(std::ranges::equal(frame, expected_[log][round].view())) << "round " << round << " of log " << log;
    }
    ring.publish_read(end);
    ring.notify_writer();
  }

  void wait_for_bell() const {
    pollfd bell{agent_bell_.get(), POLLIN};
    eventfd_t rings = 0;
    if (poll(&bell, 1, 1) > 0) eventfd_read(bell.fd, &rings);
  }

  Graph graph_;
  FeedSource feeds_;
  Wiring wiring_;
  Fd agent_bell_{eventfd(0, EFD_CLOEXEC)};
  MappedRegion region_;
  std::vector<Buffers> expected_;  // By log and round.
  Round compared_ = 0;
  std::list<std::jthread> threads_;
};

// With no tending, nothing would make up for a lost turn.
TEST(RealThreads, ACrowdGivesTheRightBytesWithNoHelpFromItsAgent) {
  for (std::uint64_t seed = 1; seed <= 6 && !HasFailure(); ++seed) CrowdOfThreads(seed, 0).run(false);
}

TEST(RealThreads, ACrowdGivesTheRightBytesWhenTimersRaceWithBells) {
  for (std::uint64_t seed = 7; seed <= 10 && !HasFailure(); ++seed) CrowdOfThreads(seed, 10'000).run(false);
}

// Tending this often takes cores from nodes that are not stuck at all.
TEST(RealThreads, ACrowdGivesTheRightBytesThoughCoresAreTakenFromRunningNodes) {
  for (std::uint64_t seed = 11; seed <= 16 && !HasFailure(); ++seed) CrowdOfThreads(seed, 0).run(true);
}

// Nodes seldom meet within the few instructions that extend or end a loan. Here both ends do nothing else, and one
// thread's buffers are the other's a moment later.
TEST(RealThreads, ALoanIsNeverEndedAndExtendedAtOnce) {
  sim::SimRegion region(64 * kKiB);
  region.header().loans = {512, 32 * kKiB, 2 * kCacheLine};
  const auto place = [](std::size_t link) {
    return RingPlace{.counters_offset = kKiB + link * sizeof(RingCounters),
                     .slots_offset = 8 * kKiB + link * kKiB,
                     .slots = 2,
                     .frame_bytes = sizeof(Round),
                     .borrows = true};
  };
  std::atomic<Round> wrong = 0;
  const auto write = [&](const std::stop_token& token, Ring ring, Round tag) {
    for (Loans loans(region); !token.stop_requested(); std::this_thread::yield()) {
      for (Round frame = ring.written(); frame < ring.room_end() && !token.stop_requested();
           ring.publish_written(++frame)) {
        loans.borrow(ring, frame + 1, 0);
        *reinterpret_cast<Round*>(ring.slot(frame)) = 2 * frame + tag;
      }
    }
  };
  const auto read = [&](const std::stop_token& token, Ring ring, Round tag) {
    for (Loans loans(region); !token.stop_requested(); std::this_thread::yield()) {
      for (Round frame = ring.read(); frame < ring.written(); loans.give_back_if_drained(ring)) {
        loans.follow(ring);
        if (*reinterpret_cast<const Round*>(ring.slot(frame)) != 2 * frame + tag) ++wrong;
        ring.publish_read(++frame);
      }
    }
  };
  std::list<std::jthread> threads;
  for (const Round link : {0, 1}) {
    threads.emplace_back(write, Ring(region, place(link)), link);
    threads.emplace_back(read, Ring(region, place(link)), link);
  }
  std::this_thread::sleep_for(1s);
  const auto both_ran = [&] { return std::min(Ring(region, place(0)).read(), Ring(region, place(1)).read()) >= 1000; };
  for (const Time limit = monotonic_now() + kPatience; !both_ran() && monotonic_now() < limit;) {
    std::this_thread::sleep_for(10ms);
  }
  threads.clear();
  EXPECT_TRUE(both_ran()) << "with no frames, none can be wrong";
  EXPECT_EQ(wrong, 0U);
}

}  // namespace
}  // namespace tidelock
