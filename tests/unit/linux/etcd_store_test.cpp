#include "linux/etcd/etcd_store.hpp"

#include <httplib.h>

#include <fstream>

#include "linux/cluster/local_cluster.hpp"
#include "linux/network/socket.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

using testing::HasSubstr;
using Put = std::pair<PutResult, Revision>;

std::string url_of(int port) { return "http://127.0.0.1:" + std::to_string(port); }

// A member that gives one answer to everything.
struct FakeMember {
  explicit FakeMember(const std::string& body, int status = 200) : url(url_of(server.bind_to_any_port("127.0.0.1"))) {
    server.set_keep_alive_max_count(1);
    server.Post(".*", [=, this](const httplib::Request&, httplib::Response& response) {
      ++requests;
      response.status = status;
      response.body = body;
    });
    thread = start_thread("member", [this] { server.listen_after_bind(); });
    while (!server.is_running()) std::this_thread::yield();
  }
  ~FakeMember() { server.stop(); }

  httplib::Server server;
  std::string url;
  std::atomic<int> requests = 0;
  std::jthread thread;
};

// A member that takes that long over each login.
struct GuardedMember {
  explicit GuardedMember(Duration hashing) : url(url_of(server.bind_to_any_port("127.0.0.1"))) {
    server.set_keep_alive_max_count(1);
    server.Get("/version", [](const httplib::Request&, httplib::Response& response) { response.body = "{}"; });
    server.Post("/v3/auth/authenticate", [=, this](const httplib::Request&, httplib::Response& response) {
      ++logins;
      std::this_thread::sleep_for(hashing);
      response.body = R"({"token":"t"})";
    });
    server.Post("/v3/kv/txn", [this](const httplib::Request& request, httplib::Response& response) {
      reads_with_token += request.get_header_value("Authorization") == "t" ? 1 : 0;
      response.body = R"({"succeeded":true,"header":{"revision":"5"}})";
    });
    thread = start_thread("member", [this] { server.listen_after_bind(); });
    while (!server.is_running()) std::this_thread::yield();
  }
  ~GuardedMember() { server.stop(); }

  httplib::Server server;
  std::string url;
  std::atomic<int> logins = 0;
  std::atomic<int> reads_with_token = 0;
  std::jthread thread;
};

struct EtcdClient : testing::Test {
  std::optional<Stored> get(Store& store, Revision known = kAbsent) {
    return await<std::optional<Stored>>(loop, [&](auto done) { store.get("k", known, done); });
  }
  Put put(Store& store, const Buffer& value, Revision expected) {
    return await<Put>(loop, [&](auto done) { store.put("k", value, expected, done); });
  }
  std::string start_real_member() {
    cluster.emplace(loop, LocalCluster::Options{folder.path, 0});
    await<std::tuple<>>(loop, [&](auto done) { cluster->on_ready = done; });
    return cluster->etcd_url();
  }
  EtcdAccess with_login(std::vector<std::string> urls) const {
    EtcdAccess access(std::move(urls));
    access.login_file = folder.path / "login";
    std::ofstream(access.login_file) << "user:password\n";
    return access;
  }

  ScratchFolder folder;
  EventLoop loop;
  std::optional<LocalCluster> cluster;
};

TEST_F(EtcdClient, AWriteNeedsTheExpectedRevision) {
  EtcdStore store(loop, {start_real_member()});
  EXPECT_EQ(get(store).value().revision, kAbsent);
  const auto [result, first] = put(store, patterned(1), kAbsent);
  EXPECT_EQ(result, PutResult::ok);
  EXPECT_EQ(put(store, patterned(2), kAbsent), Put(PutResult::conflict, first));
  EXPECT_GT(put(store, patterned(3), first).second, first);
  EXPECT_EQ(put(store, patterned(4), first).first, PutResult::conflict);
  EXPECT_EQ(get(store).value().value, patterned(3));
}

TEST_F(EtcdClient, ValuesOfAnySizeComeBackUnlessKnown) {
  EtcdStore store(loop, {start_real_member()});
  for (const std::size_t size : {0UL, 1UL, 2UL, 3UL, Store::kMaxValueBytes}) {
    const Revision revision = put(store, patterned(size), kAnyRevision).second;
    EXPECT_TRUE(get(store, revision - 1).value().value == patterned(size)) << size;
    const Stored known = get(store, revision).value();
    EXPECT_TRUE(known.revision == revision && known.value.empty());
  }
}

TEST_F(EtcdClient, ThousandsOfChangesGoWithOneSwapOrNotAtAllAndAreScannedInPages) {
  EtcdStore store(loop, {start_real_member()});
  const auto commit = [&](Revision expected, const std::vector<Change>& also) {
    return await<Put>(loop, [&](auto done) { store.commit("k", {}, expected, also, done); });
  };
  const auto scan = [&](const Scan& what) {
    return await<std::optional<Page>>(loop, [&](auto done) { store.scan(what, done); }).value();
  };
  std::vector<Change> puts;
  for (std::size_t i = 0; i < Store::kMostChanges; ++i)
    puts.push_back({Change::Kind::put, "a/" + std::to_string(1000 + i), patterned(9)});
  EXPECT_EQ(commit(99, puts).first, PutResult::conflict);
  EXPECT_TRUE(scan({"a/"}).values.empty());

  const Revision first = commit(kAbsent, puts).second;
  const Page page = scan({"a/", kAbsent, {}, 3000});
  EXPECT_EQ(page.values.size(), 3000U);
  EXPECT_EQ(scan({"a/", kAbsent, page.next, 3000}).values.size(), 1000U);

  commit(first, {{Change::Kind::remove_prefix, "a/1"},
                 {Change::Kind::remove, "a/2000"},
                 {Change::Kind::put, "a/4999", patterned(1)}});
  EXPECT_EQ(scan({"a/"}).values.begin()->first, "a/2001");
  EXPECT_THAT(scan({"a/", first}).values, testing::ElementsAre(testing::Pair("a/4999", patterned(1))));
}

TEST_F(EtcdClient, OldRevisionsAreCompacted) {
  const std::string url = start_real_member();
  EtcdStore store(loop, {url});
  for (int i = 0; i < 520; ++i) put(store, patterned(1), kAnyRevision);
  EtcdGateway gateway({url});
  EXPECT_TRUE(run_until(loop, [&] {
    return !gateway.post("/v3/kv/range", R"({"key":"AA==","revision":2})", std::chrono::steady_clock::now() + 1min)
                .body;
  }));
  EXPECT_THAT(gateway.last_error(), HasSubstr("compacted"));
}

TEST_F(EtcdClient, DataSurvivesARestart) {
  EtcdStore before(loop, {start_real_member()});
  ASSERT_EQ(put(before, patterned(9), kAbsent).first, PutResult::ok);
  EtcdStore after(loop, {start_real_member()});
  EXPECT_EQ(get(after).value().value, patterned(9));
}

TEST_F(EtcdClient, AFrozenMemberIsTriedOnlyOnce) {
  const Fd frozen = listen_on("127.0.0.1:0");
  EtcdStore store(loop, {url_of(local_port(frozen)), start_real_member()});
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(get(store));
  EXPECT_TRUE(Fd(accept(frozen.get(), nullptr, nullptr)));
  EXPECT_FALSE(Fd(accept(frozen.get(), nullptr, nullptr)));
}

TEST_F(EtcdClient, ALoginThatOutlastsItsCallIsWaitedForAndNotAskedForAgain) {
  const Fd frozen = listen_on("127.0.0.1:0");
  const GuardedMember busy(3500ms);
  EtcdStore store(loop, with_login({url_of(local_port(frozen)), busy.url, busy.url}));
  get(store);
  EXPECT_TRUE(get(store));
  EXPECT_EQ(busy.logins, 1);
}

TEST_F(EtcdClient, AnIdleClientKeepsItsTokenInUse) {
  const GuardedMember member(0ms);
  const EtcdStore store(loop, with_login({member.url}), 20ms);
  EXPECT_TRUE(run_until(loop, [&] { return member.reads_with_token >= 3; }));
  EXPECT_EQ(member.logins, 1);
}

TEST_F(EtcdClient, AConflictAfterAnUnansweredTryIsUnknown) {
  const FakeMember timing_out("request timed out", 503);
  const FakeMember conflicting(R"({"header":{"revision":"5"},"responses":[{"response_range":{}}]})");
  EtcdStore store(loop, {timing_out.url, conflicting.url});
  EXPECT_EQ(put(store, {}, 4).first, PutResult::unknown);
  EXPECT_EQ(put(store, {}, 4).first, PutResult::conflict);
}

TEST_F(EtcdClient, AnUnconditionalWriteIsNeverSentTwice) {
  const FakeMember timing_out("request timed out", 503);
  EtcdStore store(loop, {timing_out.url, timing_out.url});
  EXPECT_EQ(put(store, {}, kAnyRevision).first, PutResult::unknown);
  EXPECT_EQ(timing_out.requests, 1);
}

TEST_F(EtcdClient, AHostileReplyIsNoAnswer) {
  const std::string range = R"({"header":{"revision":"5"},"responses":[{"response_range":{"kvs":[)";
  for (const std::string& body :
       {std::string(), std::string("{}"), std::string(R"({"succeeded":true,"header":{"revision":5}})"),
        std::string(500'000, '[') + std::string(500'000, ']'), std::string(3 * kMiB, ' '),
        range + R"({"mod_revision":"-1"}]}}]})", range + R"({"mod_revision":"3","value":"="}]}}]})"}) {
    const FakeMember member(body);
    EtcdStore store(loop, {member.url});
    EXPECT_FALSE(get(store)) << body.substr(0, 100);
    EXPECT_THAT(store.last_error(), HasSubstr(member.url));
  }
}

TEST_F(EtcdClient, AnUnreachableMemberOrABadUrlIsOneClearLine) {
  const std::string url = url_of(local_port(listen_on("127.0.0.1:0")));
  EtcdStore store(loop, {url});
  EXPECT_FALSE(get(store));
  EXPECT_EQ(store.last_error(), "etcd at " + url + ": cannot connect");
  EXPECT_THROW(EtcdStore(loop, {"ftp://a:1"}), BadInput);
}

TEST_F(EtcdClient, CancellingEndsACallThatWouldWaitForAnHour) {
  const Fd frozen = listen_on("127.0.0.1:0");
  Fd call;
  EtcdGateway gateway({url_of(local_port(frozen))});
  const auto caller = start_thread("caller", [&] { gateway.post("/", "", std::chrono::steady_clock::now() + 1h); });
  EXPECT_TRUE(run_until(loop, [&] { return call || (call = Fd(accept(frozen.get(), nullptr, nullptr))); }));
  gateway.cancel();
}

}  // namespace
}  // namespace tidelock
