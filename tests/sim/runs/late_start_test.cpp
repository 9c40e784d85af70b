// Promise 1 for random graphs, from round 0 and from later ones: nothing that it calls irrelevant changes a byte.
// Bug 1230.
#include "client/guest_planner.hpp"
#include "client/rerun_planner.hpp"
#include "guests/visit.hpp"
#include "hunt/random_graph.hpp"
#include "support/small_run.hpp"

namespace tidelock::sim {
namespace {

struct LateStart : SmallRun, testing::WithParamInterface<int> {
  static constexpr std::uint32_t kMachines = 4;
  static constexpr Round kEnd = 400;

  Random random{static_cast<std::uint64_t>(GetParam())};
  Graph graph;
  Graph recording;
  RunId host = 0;
  int runs = 0;

  void SetUp() override {
    const Catalog& catalog = cluster.workload().catalog;
    while (graph.feeds.empty()) graph = parse_graph(draw_small_graph(random, kMachines, 16), "g.toml", catalog);
    if (GetParam() % 3 == 0) {  // A loop that no source feeds.
      const std::string loop = fmt::format(
          "[[node]]\nname = 'loop'\nstage = 'mix'\nparams.seed = 7\n"
          "[[node]]\nname = 'join'\nstage = 'mix'\nparams.seed = 8\n"
          "[[link]]\nfrom = 'loop'\nto = 'loop'\nframe = 8\n[[link]]\nfrom = 'loop'\nto = 'join'\nframe = 8\n"
          "[[link]]\nfrom = '{}'\nto = 'join'\nframe = {}\n[[output]]\nname = 'joined'\nfrom = 'join'\nframe = 8\n",
          graph.feeds[0].name, graph.feeds[0].frame_bytes);
      graph = parse_graph(graph.text + loop, "g.toml", catalog);
    }
    std::string text = "name = 'sky'\n";
    for (const LogSpec& each : graph.feeds)
      text += fmt::format("[[node]]\nname = '{}'\nstage = 'input'\nframe = {}\n", each.name, each.frame_bytes);
    recording = parse_graph(text, "sky.toml", catalog);
    cluster.add_machines(kMachines);
    host = cluster.submit(recording, {.clock = {.rate = GetParam() % 2 * 400.0}, .machines = kMachines}).value().run;
    world.run_for(1s);
    for (LogId log = 0; log < recording.feeds.size(); ++log) supply(log);
  }

  void supply(LogId log) {
    const LogSpec& spec = recording.log(log);
    std::string frames(kEnd * spec.frame_bytes, 0);
    for (Round round = 0; round < kEnd; ++round)
      fill_feed(spec.name, round,
                std::as_writable_bytes(std::span(frames)).subspan(round * spec.frame_bytes, spec.frame_bytes));
    const auto [process, view] = client();
    auto& feeder = process.emplace<FeedClient>(view, log, 0, kMiB);
    feeder.on_acked = [](const Acked&) {};
    feeder.push(Buffer(std::move(frames)));
    ASSERT_TRUE(world.run_until([&] { return feeder.settled(); }, world.now() + 5s));
  }

  Graph variant() {
    Graph other = graph;
    for (LinkSpec& link : other.links) link.bound = link.delay + random.any_scale(1, 200);
    for (NodeSpec& node : other.nodes) node.machine = fmt::format("m{}", random.below(kMachines));
    return other;
  }

  // A node dies on the way.
  Status finish(const Graph& its_graph, const RunOptions& options) {
    const RunId run = cluster.submit(its_graph, options, 60s, fmt::format("run{}", ++runs)).value().run;
    if (Process* node = cluster.node_process(random.below(graph.nodes.size()))) node->kill();
    for (const Time deadline = world.now() + 60s;; world.run_for(100ms)) {
      Status now = cluster.ask({.run = run}, 10s).value();
      if (now.state == RunState::done) return now;
      if (world.now() > deadline) throw Failure(now.name + " does not end: " + now.failure);
    }
  }

  Status follow(const Graph& its_graph, Round from) {
    static constexpr Pacing kPacings[] = {Pacing::elastic, Pacing::greedy, Pacing::barrier};
    const Plan& sky = cluster.map().runs.at(host);
    RunOptions options{
        .rounds = kEnd, .clock = {random.pick(kPacings), sky.options.clock.rate}, .stride = random.any_scale(4, 64)};
    options.guest.emplace(plan_guest(its_graph, sky, recording)).from = from;
    return finish(its_graph, options);
  }

  std::string outputs_of(const Status& run, Round from) {
    chosen = {run.name, run.run};
    std::string bytes;
    for (LogId log = graph.log_of_output(0); log < graph.log_count(); ++log) {
      const auto [process, view] = client();
      auto& reader = process.emplace<ReadClient>(view, log, Rounds{from, kEnd}, true);
      bool has_ended = false;
      std::function<void(std::optional<Frames>)> take = [&](const std::optional<Frames>& frames) {
        if (!frames) return void(has_ended = true);
        for (Round round = frames->first; round < frames->end(); ++round)
          bytes += Buffer::copy_of(frames->at(round)).text();
        reader.next(take);
      };
      reader.next(take);
      EXPECT_TRUE(world.run_until([&] { return has_ended; }, world.now() + 20s));
      process.kill();
    }
    return bytes;
  }
};

TEST_P(LateStart, GuestsAndReplaysHaveTheSameBytesWhateverTheBoundsPlacementPacingAndCrashes) {
  for (const Round from : {Round{0}, random.between(1, 100), random.between(100, 350)}) {
    const std::string first = outputs_of(follow(graph, from), from);
    ASSERT_FALSE(first.empty());
    const Graph other = variant();
    const Status guest = follow(other, from);
    EXPECT_TRUE(outputs_of(guest, from) == first) << "a guest from round " << from;

    const Status sky = cluster.ask({.run = host}, 10s).value();
    const Graph third = variant();
    const Status replay = finish(third, plan_reruns({sky, recording, sky}, third, {.from = from, .to = kEnd}).at(0));
    EXPECT_TRUE(outputs_of(replay, from) == first) << "a replay from round " << from;

    const Original original{guest, other, with_shared_feeds(guest, sky)};
    const Status audit = finish(other, plan_reruns(original, other, {.audit = true, .from = from, .at_once = 1}).at(0));
    EXPECT_FALSE(audit.findings.first) << "an audit from round " << from;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateStart, testing::Range(1, 41));

}  // namespace
}  // namespace tidelock::sim
