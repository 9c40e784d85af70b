#include <netinet/in.h>
#include <sys/resource.h>

#include "linux/network/listener.hpp"
#include "linux/network/tcp_connection.hpp"
#include "linux/os/limits.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

using testing::HasSubstr;

struct Peer {
  explicit Peer(ConnectionPtr made) : connection(std::move(made)) {
    connection->on_message = [this](Message message) { messages.push_back(std::move(message)); };
    connection->on_close = [this](const std::string& why) { reason = why; };
  }

  ConnectionPtr connection;
  std::vector<Message> messages;
  std::string reason;
};

struct Tcp : testing::Test {
  Tcp() {
    listener.route(Lane::log, network);
    listener.route(Lane::stripe, network);
    network.serve(Lane::log, [this](ConnectionPtr connection) { accepted.emplace_back(std::move(connection)); });
  }
  Address address() const { return "127.0.0.1:" + std::to_string(listener.port()); }
  Fd connect_raw() const {
    Fd fd(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in to{AF_INET, htons(listener.port()), {htonl(INADDR_LOOPBACK)}};
    TL_ASSERT(connect(fd.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0);
    return fd;
  }
  Peer& await_accepted() {
    TL_ASSERT(run_until(loop, [&] { return !accepted.empty(); }));
    return accepted.front();
  }
  std::string await_close(const Peer& peer) {
    EXPECT_TRUE(run_until(loop, [&] { return !peer.reason.empty(); }));
    return peer.reason;
  }
  Rejection await_rejection(const Peer& peer) {
    await_close(peer);
    return peer.connection->rejection;
  }

  EventLoop loop;
  ClusterKey key = ClusterKey::parse(new_key_file());
  TcpNetwork network{loop, key};
  Listener listener{loop, key, "127.0.0.1:0"};
  std::list<Peer> accepted;
};

// The same promises hold over a socket, over several, beside shared memory and in memory, and whether the crew does all
// the work or some.
enum class Way { socket, striped, shared, in_memory, by_crew, by_turns };
struct EitherWay : Tcp, testing::WithParamInterface<Way> {
  EitherWay() {
    network.set_own_address(GetParam() == Way::in_memory ? address() : "");
    if (GetParam() == Way::by_crew) loop.shares_when = [] { return true; };
    if (GetParam() == Way::by_turns) loop.shares_when = [this] { return loop.random() % 2 == 0; };
  }
  ConnectionPtr dial(Lane lane) {
    if (GetParam() == Way::striped) return StripedConnection::dial(loop, network, address(), lane);
    return GetParam() == Way::shared ? network.dial_wide(address(), lane) : network.dial(address(), lane);
  }
};
INSTANTIATE_TEST_SUITE_P(Ways, EitherWay,
                         testing::Values(Way::socket, Way::striped, Way::shared, Way::in_memory, Way::by_crew,
                                         Way::by_turns));

TEST_P(EitherWay, MessagesOfAllSizesArriveWholeAndInOrder) {
  const Peer client(dial(Lane::log));
  std::vector<std::size_t> sizes(3000, 40);
  sizes.insert(sizes.begin() + 1500, {0, 1, 4096, 65'536, 7, 131'072, 131'072, 9 * kMiB, 0, 3});
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    const Buffer body = patterned(sizes[i], i);
    client.connection->send(i % 256, patterned(i % 9), {body.slice(0, sizes[i] / 3), body.slice(sizes[i] / 3)});
  }
  EXPECT_GT(client.connection->queued_bytes(), 9 * kMiB);
  const Peer& server = await_accepted();
  ASSERT_TRUE(run_until(loop, [&] { return server.messages.size() == sizes.size(); }));
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    const Message& got = server.messages[i];
    ASSERT_TRUE(got.type == i % 256 && got.head == patterned(i % 9) && got.body == patterned(sizes[i], i)) << i;
  }
  EXPECT_EQ(client.connection->queued_bytes(), 0U);
}

TEST_P(EitherWay, EachOfManyConnectionsKeepsItsOrderBothWaysAndTellsOfItsEnd) {
  constexpr std::size_t kMessages = 200;
  std::list<Peer> clients;
  while (clients.size() < 3) clients.emplace_back(dial(Lane::log));
  ASSERT_TRUE(run_until(loop, [&] { return accepted.size() == clients.size(); }));
  for (std::size_t i = 0; i < kMessages; ++i) {
    for (const std::list<Peer>* side : {&clients, &accepted}) {
      for (const Peer& peer : *side) peer.connection->send(1, {}, {patterned(i * kKiB, i)});
    }
    loop.stop();
    loop.run();
  }
  const auto has_all = [](const Peer& peer) { return peer.messages.size() == kMessages; };
  for (const std::list<Peer>* side : {&clients, &accepted}) {
    ASSERT_TRUE(run_until(loop, [&] { return std::ranges::all_of(*side, has_all); }));
    for (const Peer& peer : *side) {
      for (std::size_t i = 0; i < kMessages; ++i) ASSERT_TRUE(peer.messages[i].body == patterned(i * kKiB, i));
    }
  }
  accepted.clear();
  for (const Peer& client : clients) await_close(client);
}

// Servers take a request for a flood if their last answer seems not to have left.
TEST_P(EitherWay, NothingCountsAsQueuedOnceThePeerHasAnsweredIt) {
  const Peer client(dial(Lane::log));
  Connection& server = *await_accepted().connection;
  int requests = 0;
  client.connection->on_message = [&](const Message&) { client.connection->send(1, {}, {}); };
  server.on_message = [&, answer = patterned(100 * kKiB)](const Message&) {
    EXPECT_EQ(server.queued_bytes(), 0U);
    if (++requests < 500) server.send(1, {}, {answer});
  };
  client.connection->send(1, {}, {});
  ASSERT_TRUE(run_until(loop, [&] { return requests == 500; }));
}

TEST_F(Tcp, TheCrewSendsNothingOfABodyThatChangesAfterItsConnectionHasGone) {
  std::array<int, 2> pair{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
  loop.shares_when = [] { return true; };
  ConnectionPtr sender = std::make_unique<TcpConnection>(loop, Fd(pair[0]), true, SessionKeys{});
  const Peer receiver(std::make_unique<TcpConnection>(loop, Fd(pair[1]), true, SessionKeys{}));
  const auto slot = std::make_shared<std::array<std::byte, 1>>();
  for (Buffers& body : std::vector(100, Buffers(1000, Buffer(slot, *slot)))) sender->send(1, {}, std::move(body));
  for (int turn = 0; turn < 2; ++turn) {
    loop.stop();
    loop.run();
  }
  sender.reset();
  slot->fill(std::byte{1});
  await_close(receiver);
  for (const Message& message : receiver.messages) ASSERT_EQ(message.body.text(), std::string(1000, '\0'));
}

TEST_F(Tcp, LastWordsAreSentThoughTheCrewHasTheSocket) {
  std::array<int, 2> pair{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
  ConnectionPtr sender = std::make_unique<TcpConnection>(loop, Fd(pair[0]), true, SessionKeys{});
  const Peer receiver(std::make_unique<TcpConnection>(loop, Fd(pair[1]), true, SessionKeys{}));
  loop.shares_when = [] { return true; };
  loop.post([&] {
    sender->send(1, {}, {});
    loop.at_turn_end([&] {  // Just after the flush that lends the half.
      sender->send(2, {}, {});
      sender.reset();
    });
  });
  await_close(receiver);
  ASSERT_EQ(receiver.messages.size(), 2U);
  EXPECT_EQ(receiver.messages[0].type, 1);
  EXPECT_EQ(receiver.messages[1].type, 2);
}

TEST_P(EitherWay, AConnectionMayBeDestroyedInsideItsCallback) {
  const Peer client(dial(Lane::log));
  Peer& server = await_accepted();
  int calls = 0;
  server.connection->on_message = [&](const Message&) {
    server.connection->send(9, {}, {});
    server.connection.reset();
    ++calls;
  };
  for (int i = 0; i < 3; ++i) client.connection->send(1, {}, {});
  await_close(client);
  EXPECT_EQ(calls, 1);
  EXPECT_EQ(server.reason, "");
  EXPECT_EQ(client.messages.size(), 1U);
}

TEST_P(EitherWay, ACallbackMayReplaceItself) {
  const Peer client(dial(Lane::log));
  Connection& server = *await_accepted().connection;
  std::string calls;
  server.on_message = [&](const Message&) {
    server.on_message = [&](const Message&) { calls += 'b'; };
    calls += 'a';
  };
  for (int i = 0; i < 3; ++i) client.connection->send(1, {}, {});
  EXPECT_TRUE(run_until(loop, [&] { return calls == "abb"; }));
}

TEST_P(EitherWay, AMalformedMessageClosesBothEnds) {
  const Peer client(dial(Lane::log));
  const Peer& server = await_accepted();
  server.connection->on_message = [](const Message&) { throw Malformed("nonsense"); };
  client.connection->send(1, {}, {});
  await_close(client);
  EXPECT_EQ(server.reason, "nonsense");
}

TEST_P(EitherWay, ALaneThatNobodyServesIsClosed) {
  network.serve(Lane::log, {});
  EXPECT_EQ(await_rejection(Peer(dial(Lane::log))), Rejection::none);
  EXPECT_EQ(await_rejection(Peer(dial(Lane::control))), Rejection::none);
}

TEST_F(Tcp, ADialToOneselfCopiesNothing) {
  network.set_own_address("self:1");
  const Peer client(network.dial("self:1", Lane::log));
  const Buffer body = patterned(100);
  client.connection->send(1, {}, {body});
  const Peer& server = await_accepted();
  ASSERT_TRUE(run_until(loop, [&] { return !server.messages.empty(); }));
  EXPECT_EQ(server.messages[0].body.data(), body.data());
}

TEST_F(Tcp, ALaneCanBeServedOnAnotherThread) {
  EventLoop other_loop;
  TcpNetwork other(other_loop, key);
  ConnectionPtr held;
  other.serve(Lane::frames, [&, main = std::this_thread::get_id()](ConnectionPtr connection) {
    held = std::move(connection);
    held->send(std::this_thread::get_id() != main ? 1 : 0, {}, {});
  });
  listener.route(Lane::frames, other);
  const auto thread = start_thread("frames", [&] { other_loop.run(); });
  const Peer client(network.dial("localhost:" + std::to_string(listener.port()), Lane::frames));
  EXPECT_TRUE(run_until(loop, [&] { return !client.messages.empty(); }) && client.messages[0].type == 1);
  other_loop.stop();
}

TEST_F(Tcp, AWrongKeyIsRefusedForGood) {
  TcpNetwork stranger(loop, ClusterKey::parse(new_key_file()));
  EXPECT_EQ(await_rejection(Peer(stranger.dial(address(), Lane::log))), Rejection::wrong_key);
  EXPECT_TRUE(accepted.empty());
}

TEST_F(Tcp, AReadOnlyKeyConnectsButMayNotWrite) {
  TcpNetwork reader(loop, key.read_only());
  const Peer client(reader.dial(address(), Lane::log));
  EXPECT_FALSE(await_accepted().connection->may_write());
  accepted.clear();
  const Peer writer(network.dial(address(), Lane::log));
  EXPECT_TRUE(await_accepted().connection->may_write());
}

TEST_F(Tcp, APeerThatDoesNotEncryptIsRefusedUnlessThatIsAllowed) {
  listener.waive_encryption();
  EXPECT_EQ(await_rejection(Peer(network.dial(address(), Lane::log))), Rejection::cipher_mismatch);
  EXPECT_TRUE(accepted.empty());
  allow_plain_peers(true);
  const Peer client(network.dial(address(), Lane::log));
  client.connection->send(1, patterned(5), {patterned(3 * kMiB)});
  const Peer& server = await_accepted();
  allow_plain_peers(false);
  ASSERT_TRUE(run_until(loop, [&] { return !server.messages.empty(); }));
  EXPECT_EQ(server.messages[0].body, patterned(3 * kMiB));
}

TEST_F(Tcp, AnEncryptedReaderIsHeardAndAnsweredAndMissed) {
  TcpNetwork reader(loop, key.read_only());
  std::optional<Peer> client(reader.dial(address(), Lane::log));
  client->connection->send(1, patterned(5), {});
  const Peer& server = await_accepted();
  server.connection->send(2, {}, {patterned(3 * kMiB)});
  ASSERT_TRUE(run_until(loop, [&] { return !client->messages.empty() && !server.messages.empty(); }));
  EXPECT_EQ(server.messages[0].head, patterned(5));
  EXPECT_EQ(client->messages[0].body, patterned(3 * kMiB));
  client.reset();
  await_close(server);
}

TEST_F(Tcp, ADialThatFailsSaysWhy) {
  const std::uint16_t unused = local_port(listen_on("127.0.0.1:0"));
  EXPECT_THAT(await_close(Peer(network.dial("127.0.0.1:" + std::to_string(unused), Lane::log))), HasSubstr("refused"));
  EXPECT_THAT(await_close(Peer(network.dial("no port", Lane::log))), HasSubstr("unknown"));
}

// A listener whose queue is full drops first packets, as a crowded network does.
TEST_F(Tcp, ASecondSocketTriesWhileTheFirstGetsNoAnswer) {
  const auto descriptors = [] { return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")); };
  Fd full = listen_on("127.0.0.1:0");
  ASSERT_EQ(listen(full.get(), 0), 0);
  const HostPort name{"127.0.0.1", local_port(full)};
  const Fd filler = start_connect(look_up(name, 0).value());
  const auto before = descriptors();
  Peer peer(network.dial(name.text(), Lane::log));
  peer.connection->send(1, Buffer(std::string("hello")), {});
  ASSERT_TRUE(run_until(loop, [&] { return descriptors() >= before + 2 || !peer.reason.empty(); }));
  ASSERT_EQ(peer.reason, "");

  full = {};
  Listener roomy(loop, key, name.text());
  roomy.route(Lane::log, network);
  Peer& far = await_accepted();
  ASSERT_TRUE(run_until(loop, [&] { return !far.messages.empty(); }));
  EXPECT_EQ(far.messages[0].head.text(), "hello");
  EXPECT_EQ(accepted.size(), 1U);
}

TEST_F(Tcp, ABusyPortIsOneClearLine) {
  EXPECT_THAT(error_of<Failure>([&] { Listener(loop, key, address()); }), HasSubstr("already in use"));
}

TEST_F(Tcp, IdleAndHostileConnectionsDoNotLockOutARealOne) {
  if (descriptor_limit() < 4096) GTEST_SKIP() << "too few descriptors";
  std::vector<Fd> strangers;
  for (std::size_t i = 0; i < 1500; ++i) {
    strangers.push_back(connect_raw());
    if (i % 10 == 0) send_at_once(strangers.back(), patterned(i % 200).view());
    if (i % 16 == 0) loop.stop(), loop.run();  // The kernel's queue may be short.
  }
  const Peer client(network.dial(address(), Lane::log));
  await_accepted();
  EXPECT_EQ(accepted.size(), 1U);
  EXPECT_EQ(client.reason, "");
}

TEST_F(Tcp, AcceptingResumesAfterDescriptorsRanOut) {
  const Fd waiting = connect_raw();
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit none{0, limit.rlim_max};
  loop.post([&] { setrlimit(RLIMIT_NOFILE, &limit); });
  loop.stop();
  setrlimit(RLIMIT_NOFILE, &none);
  loop.run();
  const Peer client(network.dial(address(), Lane::log));
  await_accepted();
}

}  // namespace
}  // namespace tidelock
