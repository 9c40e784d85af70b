#include "linux/etcd/signed_store.hpp"

#include "cluster/records.hpp"
#include "linux/cluster/local_cluster.hpp"
#include "support.hpp"

namespace tidelock {
namespace {

using testing::HasSubstr;

// A real etcd that holds the plans "first" and then "second", and somebody who can write to it without the key.
struct Signed : testing::Test {
  Signed() {
    await<std::tuple<>>(loop, [&](auto done) { cluster.on_ready = done; });
    revision = put(member, kClusterKey, Buffer("first"), kAbsent);
    old_plan = get(intruder, kClusterKey)->value;
    revision = put(member, kClusterKey, Buffer("second"), revision);
  }
  std::optional<Stored> get(Store& store, const std::string& name) {
    return await<std::optional<Stored>>(loop, [&](auto done) { store.get(name, kAbsent, done); });
  }
  Revision put(Store& store, const std::string& name, const Buffer& value, Revision expected = kAnyRevision) {
    return await<std::pair<PutResult, Revision>>(loop, [&](auto done) { store.put(name, value, expected, done); })
        .second;
  }
  // By a reader that has only just started, and so has nothing to compare with.
  std::string plan_as_read() {
    SignedStore reader(loop, {cluster.etcd_url()}, cluster.access().key.read_only());
    try {
      return std::string(get(reader, kClusterKey).value().value.text());
    } catch (const Failure& failure) {
      return failure.what();
    }
  }
  void call_etcd(const std::string& path, const std::string& body) const {
    ASSERT_TRUE(EtcdGateway({cluster.etcd_url()}).post(path, body, std::chrono::steady_clock::now() + 1min).body);
  }

  ScratchFolder folder;
  EventLoop loop;
  LocalCluster cluster{loop, {folder.path, 0}};
  SignedStore member{loop, {cluster.etcd_url()}, cluster.access().key};
  EtcdStore intruder{loop, {cluster.etcd_url()}};
  Revision revision = kAbsent;
  Buffer old_plan;
};

TEST_F(Signed, AnOldPlanCannotBeBroughtBack) {
  put(intruder, kClusterKey, old_plan);
  EXPECT_EQ(plan_as_read(), "second");
}

TEST_F(Signed, APlanSignedWithAnotherKeyIsNotBelieved) {
  SignedStore forger(loop, {cluster.etcd_url()}, ClusterKey::parse(new_key_file()));
  EXPECT_THAT(error_of<Failure>([&] { get(forger, kClusterKey); }), HasSubstr("wrong key"));
  ASSERT_GT(put(forger, kClusterKey, Buffer("forged"), revision), revision);
  EXPECT_EQ(plan_as_read(), "second");
}

TEST_F(Signed, AValueIsWorthlessUnderAnotherName) {
  put(member, "here", Buffer("value"));
  put(intruder, "there", get(intruder, "here")->value);
  EXPECT_EQ(get(member, "here")->value.text(), "value");
  EXPECT_EQ(get(member, "there")->revision, kAbsent);
}

TEST_F(Signed, ABuriedPlanIsPutBackAndCanBeChanged) {
  for (const std::size_t size : {0, 5, 500}) put(intruder, kClusterKey, patterned(size));
  EXPECT_EQ(get(member, kClusterKey)->value.text(), "second");
  ASSERT_TRUE(run_until(loop, [&] { return get(intruder, kClusterKey)->value.text().ends_with("second"); }));
  put(member, kClusterKey, Buffer("third"), get(member, kClusterKey)->revision);
  EXPECT_EQ(plan_as_read(), "third");
}

TEST_F(Signed, WithoutHistoryAnOldPlanIsStillRefused) {
  const Revision replayed = put(intruder, kClusterKey, old_plan);
  call_etcd("/v3/kv/compaction", R"({"revision": )" + std::to_string(replayed) + "}");
  EXPECT_THAT(plan_as_read(), HasSubstr("not signed"));
}

// It then looks like an etcd that was lost, or put back to a snapshot. The agents find that out; see MapFollower.
TEST_F(Signed, ARecordThatWasDeletedIsAbsentAndOnlyItsFirstValueCanBeBroughtBack) {
  const Buffer latest = get(intruder, kClusterKey)->value;
  const auto delete_it = [&] {
    call_etcd("/v3/kv/deleterange", R"({"key": "L3RpZGVsb2NrL2NsdXN0ZXI="})");
  };  // /tidelock/cluster
  delete_it();
  EXPECT_EQ(get(member, kClusterKey).value().revision, kAbsent);
  put(intruder, kClusterKey, latest);
  EXPECT_FALSE(get(member, kClusterKey));
  delete_it();
  put(intruder, kClusterKey, old_plan);
  EXPECT_EQ(get(member, kClusterKey).value().value.text(), "first");
}

TEST_F(Signed, AnotherFormatIsNamed) {
  std::string newer(old_plan.text());
  newer[8] = 9;
  call_etcd("/v3/kv/compaction", R"({"revision": )" + std::to_string(put(intruder, kClusterKey, Buffer(newer))) + "}");
  EXPECT_THAT(plan_as_read(), HasSubstr("format 9"));
}

}  // namespace
}  // namespace tidelock
