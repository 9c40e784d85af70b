#include "linux/cluster/local_cluster.hpp"

#include <csignal>

#include "support.hpp"

namespace tidelock {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

struct Local : testing::Test {
  void start(const std::string& agent_script) {
    cluster.emplace(loop, LocalCluster::Options{folder.path, 2, {"sh", "-c", agent_script}});
  }
  // The stand-in agents log their own process ids and their children's.
  std::vector<pid_t> await_pids(const std::string& log, std::size_t count) {
    std::vector<pid_t> pids;
    TL_ASSERT(run_until(loop, [&] {
      std::ifstream file(folder.path / log);
      pids.assign(std::istream_iterator<pid_t>(file), {});
      return pids.size() >= count;
    }));
    return pids;
  }

  ScratchFolder folder;
  EventLoop loop;
  std::optional<LocalCluster> cluster;
};

TEST_F(Local, ADeadAgentLosesItsNodesAndComesBackAndNothingIsLeftAtTheEnd) {
  start("sleep 600 & echo $$ $!; wait");
  const auto first = await_pids("m0.log", 2);
  kill(first[0], SIGKILL);
  const auto second = await_pids("m0.log", 4);
  EXPECT_NE(kill(first[1], 0), 0);
  const auto other = await_pids("m1.log", 2);
  cluster.reset();
  for (const pid_t pid : {second[2], second[3], other[0], other[1]}) EXPECT_NE(kill(pid, 0), 0);
}

TEST_F(Local, AnAgentThatKeepsExitingIsReportedWithItsLastWords) {
  start("echo starting; echo the disk is on fire; exit 1");
  EXPECT_THAT(error_of<Failure>([&] { loop.run(); }), HasSubstr("the disk is on fire"));
}

TEST_F(Local, AFolderHoldsOneClusterAndKeepsItsPrivateKey) {
  EXPECT_FALSE(Folder::is_locked(folder.path));
  start("sleep 600");
  EXPECT_TRUE(Folder::is_locked(folder.path));
  EXPECT_THAT(error_of<Failure>([&] { LocalCluster(loop, {folder.path}); }), HasSubstr("in use"));
  EXPECT_EQ(content_of(folder.path / "etcd.url"), cluster->etcd_url() + "\n");
  EXPECT_EQ(fs::status(folder.path / "key").permissions(), fs::perms::owner_read | fs::perms::owner_write);
  const std::string key = content_of(folder.path / "key");
  start("sleep 600");
  EXPECT_EQ(content_of(folder.path / "key"), key);
}

}  // namespace
}  // namespace tidelock
