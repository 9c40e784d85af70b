#include "linux/framing.hpp"
#include "linux/handshake.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

using namespace handshake;
using testing::HasSubstr;

ClusterKey key_of(char letter) { return ClusterKey::parse(std::string(32, letter)); }

std::string on_the_wire(const Buffer& head, const Buffers& body) {
  Outbox outbox;
  outbox.push(7, head, body);
  std::string bytes;
  for (const Buffer& part : outbox.parts()) bytes += part.text();
  return bytes;
}

TEST(Framing, AMessageSurvivesBeingCutAnywhere) {
  const std::string bytes = on_the_wire(patterned(5), {patterned(20), Buffer(), patterned(10, 20)});
  for (std::size_t cut = 0; cut < bytes.size(); ++cut) {
    Inbox inbox;
    ByteView first = std::as_bytes(std::span(bytes)).first(cut);
    ByteView second = std::as_bytes(std::span(bytes)).subspan(cut);
    ASSERT_FALSE(inbox.take(first));
    const Message message = inbox.take(second).value();
    EXPECT_EQ(message.type, 7);
    EXPECT_EQ(message.head, patterned(5));
    EXPECT_EQ(message.body, patterned(30));
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(message.body.data()) % alignof(std::max_align_t), 0U);
  }
}

TEST(Framing, EveryFlippedBitIsCaughtWithoutWaitingForMore) {
  const std::string good = on_the_wire(patterned(5), {patterned(30)});
  for (std::size_t bit = 0; bit < good.size() * 8; ++bit) {
    std::string bad = good;
    bad[bit / 8] = static_cast<char>(bad[bit / 8] ^ (1 << bit % 8));
    ByteView bytes = std::as_bytes(std::span(bad));
    EXPECT_THROW(Inbox().take(bytes), Malformed) << bit;
  }
}

TEST(Handshake, AResponseCannotBeReplayedOrAltered) {
  const Challenge challenge{.nonce = random_digest()};
  const Response response = respond(key_of('a'), challenge, Lane::log);
  EXPECT_TRUE(judge(key_of('a'), challenge, response));
  EXPECT_FALSE(judge(key_of('a'), {.nonce = random_digest()}, response));
  for (std::size_t i = 0; i < sizeof response; ++i) {
    Response altered = response;
    std::as_writable_bytes(std::span(&altered, 1))[i] ^= std::byte{1};
    EXPECT_FALSE(judge(key_of('a'), challenge, altered)) << i;
  }
}

TEST(Handshake, AListenerWithoutTheKeyCannotReflectTheDialersSignature) {
  const Response response = respond(key_of('a'), {}, Lane::log);
  EXPECT_THROW(confirm(key_of('a'), {}, response, {response.signature}), Malformed);
}

TEST(Handshake, AReadOnlyKeyCannotClaimToWrite) {
  const ClusterKey reader = ClusterKey::parse(key_of('a').read_only_file());
  Response response = respond(reader, {}, Lane::log);
  EXPECT_TRUE(judge(key_of('a'), {}, response));
  response.may_write = 1;
  response.signature = {};
  const Buffers transcript{Buffer::copy_of(bytes_of(Challenge{})), Buffer::copy_of(bytes_of(response))};
  response.signature = reader.sign("dialer", Buffer::join(transcript).view());
  EXPECT_FALSE(judge(key_of('a'), {}, response));
}

TEST(Handshake, AnotherWireVersionIsARefusalThatNamesIt) {
  const std::string reason = error_of<Malformed>([] { respond(key_of('a'), {{.version = 99}}, Lane::log); });
  EXPECT_THAT(reason, HasSubstr("version 99"));
  EXPECT_TRUE(is_refusal(reason));
}

TEST(ClusterKey, AShortOrMissingFileIsBadInput) {
  const ScratchFolder folder;
  folder.put("short", std::string(31, 'a'));
  folder.put("enough", std::string(32, 'a'));
  EXPECT_THAT(error_of<BadInput>([&] { ClusterKey::load(folder.path / "short"); }), HasSubstr("32 bytes"));
  EXPECT_THAT(error_of<BadInput>([&] { ClusterKey::load(folder.path / "none"); }), HasSubstr("No such file"));
  EXPECT_EQ(ClusterKey::load(folder.path / "enough").sign("", {}), key_of('a').sign("", {}));
}

}  // namespace
}  // namespace tidelock
