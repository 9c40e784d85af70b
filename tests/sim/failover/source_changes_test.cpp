// A source that works is given up only for one that has been seen to.
#include "client/feed_client.hpp"
#include "cluster/sim_source.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

// Adds a frame now and then, whenever its machine is the head.
class Supplier {
 public:
  explicit Supplier(ClusterView& view) : view_(view), ticker_(view.loop(), 100ms, [this] { tick(); }) {}

 private:
  void tick() {
    view_.hurry();
    const LogLayout& layout = view_.plan().logs[0];
    if (std::exchange(epoch_, layout.tail.epoch) != layout.tail.epoch || !client_) {
      client_.emplace(view_, 0, layout.tail.first);
      client_->on_acked = [](const Acked&) {};
      client_->on_refused = [](const Refused&) {};
    }
    if (!client_->stands_by() && client_->room() > 0) client_->push(Buffer(std::string(layout.frame_bytes, 'x')));
  }

  ClusterView& view_;
  Epoch epoch_ = 0;
  std::optional<FeedClient> client_;
  Ticker ticker_;
};

struct SourceChanges : SmallRun {
  // Its words say whether it `works`, and whether it `speaks` of its warmth.
  void submit(const std::string& command) {
    RunOptions options{.machines = 4};
    options.sources[kFeed] = {command, true};
    const char* text = R"(
name = "one"
node = [{ name = "dish", stage = "input" }]
output = [{ name = "out", from = "dish" }])";
    ASSERT_TRUE(cluster.submit(parse_graph(text, "one.toml", cluster.workload().catalog), options));
  }
  void begin_with(const std::string& command) {
    cluster.workload().run_source = [this](const SourceJob& job, SimSource& source) {
      const bool works = job.command.starts_with("works");
      if (job.command.ends_with("speaks")) source.say(works ? Warmth::warm : Warmth::deaf);
      running.emplace(job.command, source.escape());
      if (works)
        source.be_a_client([&process = source.process()](ClusterView& view) { process.emplace<Supplier>(view); });
    };
    cluster.add_machines(4);
    submit(command);
    world.run_for(20s);
  }
  std::ptrdiff_t count_running(const std::string& command) const {
    return std::ranges::count_if(running,
                                 [&](const auto& each) { return each.first == command && !each.second.expired(); });
  }
  void expect_only_a_working_one_to_replace(const std::string& first, const std::string& manner) {
    begin_with(first);
    submit("hangs" + manner);
    world.run_for(120s);
    EXPECT_EQ(count_running(first), 1);
    submit("works again" + manner);
    world.run_for(45s);
    EXPECT_EQ(count_running(first), 0);
  }

  std::multimap<std::string, std::weak_ptr<void>> running;
};

TEST_F(SourceChanges, OneThatSaysThatItIsDeafReplacesNone) {
  expect_only_a_working_one_to_replace("works, speaks", ", speaks");
}
TEST_F(SourceChanges, NorDoesOneThatSaysAndSuppliesNothing) {
  expect_only_a_working_one_to_replace("works, speaks", "");
}
TEST_F(SourceChanges, NotEvenIfTheOldOneSaysNothingEither) { expect_only_a_working_one_to_replace("works", ""); }

}  // namespace
}  // namespace tidelock::sim
