#include "linux/network/framing.hpp"
#include "linux/network/handshake.hpp"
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

struct Encrypted : testing::Test {
  Encrypted() {
    Outbox outbox;
    outbox.push(7, Buffer("early"), {Buffer("a secret")});  // Before the handshake has ended.
    outbox.encrypt(key);
    outbox.push(8, {}, {});
    for (const Buffer& part : outbox.parts()) messages.emplace_back(part.text());
  }
  std::vector<Message> receive(const std::string& stream) const {
    Inbox inbox;
    inbox.decrypt(key);
    std::vector<Message> received;
    ByteView bytes = std::as_bytes(std::span(stream));
    while (auto message = inbox.take(bytes)) received.push_back(*message);
    return received;
  }

  Digest key = random_digest();
  std::vector<std::string> messages;
};

TEST_F(Encrypted, MessagesArriveButCannotBeReadOnTheWay) {
  EXPECT_THAT(messages.at(0), testing::Not(testing::AnyOf(HasSubstr("early"), HasSubstr("secret"))));
  const std::vector<Message> received = receive(messages[0] + messages.at(1));
  EXPECT_EQ(received.at(0).head.text(), "early");
  EXPECT_EQ(received.at(0).body.text(), "a secret");
  EXPECT_EQ(received.at(1).type, 8);
}

TEST_F(Encrypted, AMessageCannotBeAlteredRepeatedOrLeftOut) {
  EXPECT_THROW(receive(messages[0] + messages[0]), Malformed);
  EXPECT_THROW(receive(messages[1]), Malformed);
  for (std::size_t i = 0; i < messages[0].size(); ++i) {
    std::string altered = messages[0];
    altered[i] ^= 1;
    EXPECT_THROW(receive(altered), Malformed) << i;
  }
}

TEST_F(Encrypted, BothEndsChangeKeysTogether) {
  Cipher sender(key, 100);
  Cipher receiver(key, 100);
  Cipher unchanging(key);
  for (int i = 0; i < 10; ++i) {
    std::array<std::byte, 40 + Cipher::kTagBytes> bytes{};
    sender.encrypt({}, {patterned(40)}, bytes);
    auto copy = bytes;
    EXPECT_TRUE(receiver.decrypt({}, bytes));
    EXPECT_EQ(unchanging.decrypt({}, copy), i < 2);
  }
}

TEST_F(Encrypted, EitherLibraryMakesTheSameBytesAndReadsTheOthers) {
  Cipher fast(key, 100 * kKiB, Gcm::fastest());
  Cipher portable(key, 100 * kKiB, Gcm::portable());
  Cipher fast_reader(key, 100 * kKiB, Gcm::fastest());
  Cipher portable_reader(key, 100 * kKiB, Gcm::portable());
  for (std::size_t size = 0; size < 300 * kKiB; size += size < 1700 ? 1 : size / 3) {
    const Buffer header = patterned(size % 20);
    const Buffer plain = patterned(size, size);
    std::vector<std::byte> one(size + Cipher::kTagBytes);
    std::vector<std::byte> other = one;
    fast.encrypt(header.view(),
                 {plain.slice(0, size / 7), {}, plain.slice(size / 7, 1), plain.slice(std::min(size, size / 7 + 1))},
                 one);
    portable.encrypt(header.view(), {plain}, other);
    ASSERT_TRUE(one == other) << size;
    const bool is_altered = size % 5 == 4;
    if (is_altered) other[size * 13 % one.size()] = one[size * 13 % one.size()] ^= std::byte{4};
    ASSERT_EQ(portable_reader.decrypt(header.view(), one), !is_altered) << size;
    ASSERT_EQ(fast_reader.decrypt(header.view(), other), !is_altered) << size;
    ASSERT_TRUE(one == other && (is_altered || Buffer::copy_of(one).slice(0, size) == plain)) << size;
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
  response.rights = Rights::full;
  response.signature = {};
  const Buffers transcript{Buffer::copy_of(bytes_of(Challenge{})), Buffer::copy_of(bytes_of(response)),
                           Buffer::copy_of(Digest{})};
  response.signature = reader.sign("dialer", Buffer::join(transcript).view());
  EXPECT_FALSE(judge(key_of('a'), {}, response));
}

TEST(Handshake, EachLesserKeyProvesOnlyItsOwnRights) {
  for (const Rights held : {Rights::reader, Rights::astronomer}) {
    const ClusterKey key = ClusterKey::parse(key_of('a').file_for(held));
    for (const Rights claimed : {Rights::reader, Rights::full, Rights::astronomer, Rights{3}}) {
      Response response = respond(key, {}, Lane::control);
      response.rights = claimed;
      response.signature = {};
      const Buffers transcript{Buffer::copy_of(bytes_of(Challenge{})), Buffer::copy_of(bytes_of(response)),
                               Buffer::copy_of(Digest{})};
      response.signature = key.sign("dialer", Buffer::join(transcript).view());
      EXPECT_EQ(judge(key_of('a'), {}, response).has_value(), claimed == held);
    }
    EXPECT_FALSE(judge(key_of('a'), {}, respond(key, {}, Lane::archive)));
  }
  EXPECT_THROW(key_of('a').read_only().file_for(Rights::astronomer), BadInput);
}

TEST(Handshake, OneReaderCannotPoseAsAnAgentToAnother) {
  const ClusterKey reader = key_of('a').read_only();
  const Response response = respond(reader, {}, Lane::log);
  Verdict verdict = judge(key_of('a'), {}, response).value().verdict;
  confirm(reader, {}, response, verdict);
  verdict.certificate = key_of('b').certify("listener", {});  // The rest, any reader could have made.
  EXPECT_THROW(confirm(reader, {}, response, verdict), Malformed);
}

TEST(Handshake, AReadOnlyKeyOpensNoLaneThatIsForAgents) {
  for (const Lane lane : {Lane::frames, Lane::echo, Lane::stripe, Lane::shared_log}) {
    EXPECT_TRUE(judge(key_of('a'), {}, respond(key_of('a'), {}, lane)));
    EXPECT_FALSE(judge(key_of('a'), {}, respond(key_of('a').read_only(), {}, lane)));
  }
}

TEST(Handshake, EncryptionCannotBeTurnedOffOnTheWay) {
  EXPECT_FALSE(judge(key_of('a'), {.encrypt = 1}, respond(key_of('a'), {.encrypt = 0}, Lane::log)));
}

TEST(Handshake, EachConnectionAndDirectionHasAKeyOfItsOwn) {
  const Challenge challenge{.encrypt = 1};
  const Digest secret = random_digest();
  const Response response = respond(key_of('a'), challenge, Lane::log, secret);
  const Admission admission = judge(key_of('a'), challenge, response).value();
  const SessionKeys keys = confirm(key_of('a'), challenge, response, admission.verdict, secret).value();
  EXPECT_EQ(keys.sending, admission.keys->receiving);
  EXPECT_EQ(keys.receiving, admission.keys->sending);
  EXPECT_NE(keys.sending, keys.receiving);
  EXPECT_NE(keys.sending, judge(key_of('a'), challenge, response)->keys->receiving);
}

TEST(Handshake, AnotherWireVersionIsARefusalThatNamesIt) {
  EXPECT_THAT([] { respond(key_of('a'), {{.version = 99}}, Lane::log); },
              testing::Throws<Rejected>(testing::AllOf(testing::Field(&Rejected::why, Rejection::wrong_version),
                                                       testing::Property(&Rejected::what, HasSubstr("version 99")))));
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
