// A log's files are deleted or cut short under a running agent, and the scrub is far away.
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct VanishedFiles : SmallRun {
  RunId run = 0;

  VanishedFiles() {
    for (int added = 0; added < 2; ++added, world.run_for(100ms))
      cluster.add_machines(1, {.cores = 4, .log_tuning = {.scrub_pause = 1h}});
    run = submit("pair");
  }

  RunId submit(const std::string& name) {
    EXPECT_TRUE(cluster.submit(parse_graph(kGraph, "pair.toml", cluster.workload().catalog), {}, 20s, name));
    world.run_for(500ms);
    return cluster.plan().run;
  }
  Drive& drive(const std::string& machine) { return cluster.machine(machine).computer().drive(); }
  std::string path() { return drive("m1").paths(LogFileName::folder(run) + "/0-").at(0); }
  void cut_to(std::size_t bytes) {
    drive("m0").plant(path(), std::string(drive("m0").visible(path())->substr(0, bytes)));
  }
  // Rounds that are fetched out of order go into several files.
  std::string feed_on(const std::string& machine) {
    std::map<Round, std::string> files;
    for (const std::string& file : drive(machine).paths(LogFileName::folder(run) + "/0-"))
      files[LogFileName::parse(file.substr(file.rfind('/') + 1)).value().first] += drive(machine).visible(file).value();
    std::string bytes;
    for (const auto& [first, file] : files) bytes += file;
    return bytes;
  }
  bool is_mended_within(Duration patience) {
    return world.run_until([&] { return feed_on("m0") == feed_on("m1"); }, world.now() + patience);
  }
};

TEST_F(VanishedFiles, OneThatIsCutShortIsMendedAtOnce) {
  trickle({0, 1000});
  cut_to(100);
  EXPECT_TRUE(is_mended_within(3s));
}

TEST_F(VanishedFiles, SoIsOneThatAWriteHasMadeAgain) {
  trickle({0, 1000});
  world.run_for(10s);
  for (Round round = 1000; round < 2000; round += 100) {
    cut_to(0);
    ASSERT_TRUE(feed({round, round + 100}));
    EXPECT_TRUE(is_mended_within(3s));
  }
}

TEST_F(VanishedFiles, AndOneOfARunThatHasBeenClosed) {
  trickle({0, 1000});
  ASSERT_TRUE(cluster.ask({Verb::stop, run}, 10s));
  submit("next");
  const auto is_open = [&] { return cluster.map().find(run) != nullptr; };
  ASSERT_TRUE(world.run_until([&] { return !is_open(); }, world.now() + 10s));
  world.run_for(100ms);
  cut_to(0);
  EXPECT_TRUE(is_mended_within(3s));
}

}  // namespace
}  // namespace tidelock::sim
