// Two machines of a large corner turn, each with a deep, thin link to the other.
#include <gtest/gtest.h>

#include <deque>

#include "cluster/sim_memory.hpp"
#include "link/trunk.hpp"
#include "world/world.hpp"

namespace tidelock::sim {
namespace {

constexpr std::uint32_t kLead = 4000;
constexpr Round kFull = kLead / 4;  // A message. At the schedule's rate it takes 200 ms.
constexpr Duration kBeat = 10ms;

struct Post final : Connection {
  explicit Post(std::deque<Message>& sent) : sent(sent) {}
  void send(std::uint8_t type, Buffer head, Buffers body) override {
    sent.push_back({type, std::move(head), Buffer::copy_of(Buffer::join(body).view())});
  }
  std::size_t queued_bytes() const override { return 0; }
  bool may_write() const override { return true; }
  std::deque<Message>& sent;
};

struct Turner {
  Turner(Loop& loop, LinkId outbound) : trunk(loop, region) {
    for (const LinkId link : {0, 1}) trunk.add({link, {}, (link == outbound ? out : in).place(), kLead, 0});
    trunk.set_timing({.rounds_per_s = 5000, .longest_hold = 1s, .longest_silence = 1s, .is_one_of_many = true});
    trunk.on_gathering = [] {};
    auto connection = std::make_unique<Post>(sent);
    post = connection.get();
    trunk.attach(std::move(connection));
  }
  void write(Round rounds) {
    out.publish_written(out.written() + rounds);
    trunk.flush_if_enough();
  }
  void deliver_to(const Turner& other) {
    for (const Message& message : std::exchange(sent, {})) other.post->on_message(message);
  }

  std::shared_ptr<SimRegion> region = std::make_shared<SimRegion>(kMiB);
  Ring out{*region, {1024, 64 * kKiB, 2 * kLead, 8, kFirstNodeBell, kRelayBell}};
  Ring in{*region, {2048, 256 * kKiB, 2 * kLead, 8, kRelayBell, kFirstNodeBell}};
  std::deque<Message> sent;
  Trunk trunk;
  Post* post = nullptr;
};

struct DeepTrunks : testing::Test {
  DeepTrunks() {
    near.deliver_to(far);
    far.deliver_to(near);
    near.deliver_to(far);
  }
  // Until it sends.
  Duration trickle(Round rounds_a_beat) {
    const Time began = world.now();
    while (near.sent.empty() && world.now() < began + 5s) {
      world.run_for(kBeat);
      near.write(rounds_a_beat);
      near.trunk.beat();
      near.trunk.keep_alive();
    }
    near.deliver_to(far);
    return world.now() - began;
  }

  World world{1, Weather{}};
  Loop& loop = world.add_computer("a").spawn("relay").loop();
  Turner near{loop, 0};
  Turner far{loop, 1};
};

TEST_F(DeepTrunks, ARunAtAThirdOfItsRateStillSendsFullMessages) {
  trickle(17);
  EXPECT_GE(far.in.written(), kFull);
}

TEST_F(DeepTrunks, ARunOnScheduleWaitsNoLongerThanItMay) {
  near.trunk.set_timing({.rounds_per_s = 5000, .longest_hold = 100ms, .longest_silence = 1s, .is_one_of_many = true});
  near.trunk.flush(true);
  near.deliver_to(far);
  EXPECT_EQ(trickle(50), 100ms);
}

TEST_F(DeepTrunks, FramesGoSoonAfterTheLastHasCome) {
  near.write(10);
  EXPECT_LT(trickle(0), 350ms);
  EXPECT_EQ(far.in.written(), 10U);
}

TEST_F(DeepTrunks, NoTrickleIsHeldForLongerThanItMayBeSilent) {
  EXPECT_LE(trickle(1), 1s);
  EXPECT_EQ(far.in.written(), near.out.written());
}

TEST_F(DeepTrunks, AMessageIsAnsweredOnlyByOneThatIsHalfFull) {
  far.write(kFull / 4);
  near.write(kFull);
  near.deliver_to(far);
  EXPECT_TRUE(far.sent.empty());
  far.write(kFull / 4);
  EXPECT_TRUE(far.sent.empty());
  near.trunk.flush(true);
  near.deliver_to(far);
  far.deliver_to(near);
  EXPECT_EQ(near.in.written(), kFull / 2);
  EXPECT_TRUE(near.sent.empty());
}

}  // namespace
}  // namespace tidelock::sim
