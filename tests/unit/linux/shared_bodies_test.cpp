#include "linux/network/shared_bodies.hpp"

#include <list>

#include "linux/network/local_connection.hpp"
#include "linux/os/event_loop.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

// Between the two ends lies a wire, on which the test sees, holds and alters messages.
struct SharedBodies : testing::Test {
  SharedBodies() {
    auto [giver_side, from_giver] = LocalConnection::make_pair(loop);
    auto [to_taker, taker_side] = LocalConnection::make_pair(loop);
    giver = share_bodies(std::move(giver_side));
    taker = accept_shared_bodies(std::move(taker_side));
    near = std::move(from_giver);
    far = std::move(to_taker);
    near->on_message = [this](Message message) { wire.push_back(std::move(message)); };
    taker->on_message = [this](Message message) { got.push_back(std::move(message)); };
    taker->on_close = [this](const std::string& why) { reason = why; };
    settle();
  }
  void settle() { loop.stop(), loop.run(); }
  // Returns the bytes of the bodies that crossed.
  std::size_t pass_on() {
    settle();
    std::size_t bytes = 0;
    for (const Message& message : std::exchange(wire, {})) {
      bytes += message.body.size();
      far->send(message.type, message.head, {message.body});
    }
    settle();
    return bytes;
  }
  std::size_t carry(const Buffer& body) {
    giver->send(3, patterned(5), {body.slice(0, body.size() / 3), body.slice(body.size() / 3)});
    const std::size_t bytes = pass_on();
    EXPECT_TRUE(!got.empty() && got.back().type == 3 && got.back().head == patterned(5) && got.back().body == body);
    return bytes;
  }

  EventLoop loop;
  ConnectionPtr giver, near, far, taker;
  std::vector<Message> wire;
  std::list<Message> got;
  std::string reason;
};

TEST_F(SharedBodies, LargeOnesLeaveTheWireOnceTheOfferIsTaken) {
  EXPECT_EQ(carry(patterned(kMiB)), kMiB);
  EXPECT_EQ(carry(patterned(100)), 100);
  for (std::size_t i = 0; i < 60; ++i) {
    EXPECT_EQ(carry(patterned(4 * kKiB + i * 50'001, i)), 0);
    got.pop_front();
  }
}

TEST_F(SharedBodies, OneThatIsKeptNeverChangesAndWithNoRoomTheOthersUseTheWire) {
  pass_on();
  std::size_t on_the_wire = 0;
  for (std::size_t i = 0; i < 40; ++i) on_the_wire += carry(patterned(kMiB, i));
  EXPECT_EQ(on_the_wire, 8 * kMiB);
  got.erase(std::next(got.begin(), 7));
  EXPECT_EQ(carry(patterned(kMiB + 1)), kMiB + 1);
  EXPECT_EQ(carry(patterned(kMiB, 99)), 0);
  giver.reset();
  taker.reset();
  auto kept = got.begin();
  for (std::size_t i = 0; i < 40; ++i) EXPECT_TRUE(i == 7 || kept++->body == patterned(kMiB, i)) << i;
}

TEST_F(SharedBodies, AReceiverThatWasFrozenGetsAllThatASenderSaidBeforeItDied) {
  pass_on();
  for (std::size_t i = 0; i < 200; ++i) giver->send(1, {}, {patterned(8 * kKiB, i)});
  giver.reset();
  EXPECT_EQ(pass_on(), 72 * 8 * kKiB);
  ASSERT_EQ(got.size(), 200);
  std::size_t i = 0;
  for (const Message& message : got) EXPECT_TRUE(message.body == patterned(8 * kKiB, i++));
}

TEST_F(SharedBodies, MemoryThatLacksTheOffersSecretIsLeftAlone) {
  std::string offer(wire.at(0).head.text());
  offer.back() ^= 1;
  wire[0].head = Buffer(offer);
  pass_on();
  EXPECT_EQ(carry(patterned(kMiB)), kMiB);
  EXPECT_EQ(reason, "");
}

TEST_F(SharedBodies, SoIsAnOfferWhoseSenderHasGone) {
  giver->send(1, {}, {patterned(kMiB)});
  giver.reset();
  const Pipe in_its_place = make_pipe();
  pass_on();
  EXPECT_TRUE(got.size() == 1 && got.back().body == patterned(kMiB));
}

TEST_F(SharedBodies, APlaceOutsideTheMemoryClosesTheConnection) {
  pass_on();
  giver->send(1, {}, {patterned(kMiB)});
  settle();
  wire.at(0).head = Buffer(std::string("\x7D\0\0\0", 4) + std::string(wire[0].head.text().substr(4)));
  pass_on();
  EXPECT_EQ(reason, "a body outside the shared memory");
  EXPECT_TRUE(got.empty());
}

}  // namespace
}  // namespace tidelock
