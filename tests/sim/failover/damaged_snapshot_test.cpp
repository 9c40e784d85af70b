// No other machine takes a snapshot that does not match its checksum, so its cut can never become safe.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

void flip_a_bit(const Buffer& bytes) { *const_cast<std::byte*>(bytes.data()) ^= std::byte{1}; }

struct DamagedSnapshot : SmallRun {
  DamagedSnapshot() { start(3, {.clock = {.rate = 1000}, .synthetic = 1, .retain = 500}); }

  void expect_trimming_to_go_on() {
    world.run_for(10s);
    EXPECT_GT(log(kFeed).trimmed, 7000U);
    EXPECT_THAT(status().problems, IsEmpty());
  }
};

TEST_F(DamagedSnapshot, FromANodeCostsOneCheckpoint) {
  cluster.workload().on_snapshot = [first = true](Snapshot& snapshot) mutable {
    if (snapshot.node == kMixer && std::exchange(first, false)) flip_a_bit(snapshot.bytes);
  };
  expect_trimming_to_go_on();
}

TEST_F(DamagedSnapshot, ThatDecaysInItsAgentsMemoryCostsOneCheckpoint) {
  std::optional<Snapshot> victim;
  cluster.workload().on_snapshot = [&](Snapshot& snapshot) {
    if (snapshot.node == kMixer && !victim) victim = snapshot;
  };
  bool harmed = false;
  world.fabric().on_delivery = [&](const Process&, const Process& to, Lane lane, const Message&) {
    if (victim && lane == Lane::checkpoint && to.computer().name() == "m2" && !std::exchange(harmed, true))
      flip_a_bit(victim->bytes);
  };
  expect_trimming_to_go_on();
  EXPECT_TRUE(harmed);
}

TEST_F(DamagedSnapshot, InTransferIsFetchedAgain) {
  int left = 10;
  world.fabric().tamper = [&](Lane lane, Message& message) {
    if (lane != Lane::checkpoint || message.body.empty() || left-- <= 0) return;
    message.body = Buffer::copy_of(message.body.view());
    flip_a_bit(message.body.slice(message.body.size() - 1));
  };
  expect_trimming_to_go_on();
}

TEST_F(DamagedSnapshot, EveryTimeIsNamed) {
  cluster.workload().on_snapshot = [](Snapshot& snapshot) { snapshot.sum ^= snapshot.node; };
  world.run_for(5s);
  EXPECT_THAT(status().problems, Contains(HasSubstr("snapshot of node sum was damaged")));
}

}  // namespace
}  // namespace tidelock::sim
