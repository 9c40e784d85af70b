// A short night, made of the same commands that an operator would run. DIR/demo.log lists them.
#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "radio/cli/script.hpp"
#include "radio/cli/udp.hpp"
#include "radio/correlator/lines.hpp"
#include "radio/correlator/sky_model.hpp"

namespace tidelock::cli {
namespace {

using nlohmann::json;
using std::to_string;

// The band is narrow, so that a laptop keeps up in real time. An integration is a second.
constexpr std::size_t kAntennas = 24;
constexpr std::size_t kChannels = 32;
constexpr Round kSecond = 256;
constexpr Round kRounds = 30 * kSecond;

constexpr std::size_t kVictim = 5;
constexpr Round kDies = 6 * kSecond;
constexpr Round kReturns = 14 * kSecond;
constexpr Round kMachineDies = 19 * kSecond;

constexpr radio::Direction kCalibrator = {205, -35};
constexpr radio::Direction kCross = {187, -60};
constexpr radio::Direction kCrown = {235, -20};
constexpr std::array kTargets = {"cross", "crown"};  // Fields 1 and 2 of the Measurement Set.

std::string schedule() {
  const auto scan = [](int seconds, const char* field, radio::Direction at, const char* intent) {
    return fmt::format("+{} {} {} {} {}\n", seconds, field, at.ra_deg, at.dec_deg, intent);
  };
  return scan(0, "calibrator", kCalibrator, "calibrator") + scan(3, kTargets[0], kCross, "target") +
         scan(14, kTargets[1], kCrown, "target") + scan(25, "calibrator", kCalibrator, "calibrator");
}

// In the shapes of the Southern Cross and the Northern Crown, at a third of their size.
radio::SkyModel sky() {
  using radio::beside;
  return {{{kCalibrator, 1.0},
           {beside(kCross, -0.04, -1.03), 0.30},
           {beside(kCross, 0.85, 0.10), 0.20},
           {beside(kCross, 0.17, 0.96), 0.15},
           {beside(kCross, -0.52, 0.42), 0.09},
           {beside(kCross, -0.27, -0.13), 0.06},
           {beside(kCrown, -0.80, 0.95), 0.07},
           {beside(kCrown, -1.15, 0.20), 0.12},
           {beside(kCrown, -0.65, -0.60), 0.30},
           {beside(kCrown, -0.05, -0.75), 0.11},
           {beside(kCrown, 0.50, -0.80), 0.07},
           {beside(kCrown, 1.05, -0.50), 0.09},
           {beside(kCrown, 1.30, 0.45), 0.06}},
          5};
}

class Demo {
 public:
  explicit Demo(const std::filesystem::path& dir) : dir_(dir), script_(dir / "demo.log") {}

  int run() {
    plan();
    begin();
    observe();
    make_pictures();
    return audit();
  }

 private:
  std::string path(const std::string& name) const { return dir_ / name; }
  static std::string antenna(std::size_t index) { return fmt::format("ant{}", index); }

  void plan() {
    std::ofstream(path("schedule.txt")) << schedule();
    std::ofstream(path("sky.json")) << radio::to_json(sky());
    const auto graph = script_.output_of(
        {self_exe(), "correlator", "--inputs", to_string(kAntennas), "--channels", to_string(kChannels), "--bandwidth",
         to_string(kSecond * kChannels * radio::kSpectraPerRound), "--integration", to_string(kSecond), "--engines",
         "2", "--spare-delay", "0", "--schedule", path("schedule.txt"), "--flag-silent", "3"});
    if (!graph) throw Failure("cannot write the graph; see " + path("demo.log"));
    std::ofstream(path("graph.toml")) << *graph;
  }

  void begin() {
    script_.start({{self_exe(), "run", path("graph.toml"), "--dir", path("cluster"), "--machines", "3", "--rounds",
                    to_string(kRounds)}});
    await([](const json& status) { return status["state"] == "running"; });
    std::list<UdpListener> free_ports;
    while (addresses_.size() < kAntennas) addresses_.push_back(free_ports.emplace_back("127.0.0.1:0", "").address());
    free_ports.clear();
    for (std::size_t index = 0; index < kAntennas; ++index) {
      script_.start({{self_exe(), "receive", "--dir", path("cluster"), antenna(index), "--listen", addresses_[index],
                      "--station", "0", "--until", to_string(kRounds)}});
    }
    script_.sleep(1s);  // Whatever is sent before they listen is lost, and flagged.
    began_ = std::chrono::steady_clock::now();
    for (std::size_t index = 0; index < kAntennas; ++index) transmit(index, 0, index == kVictim ? kDies : kRounds);
    fmt::print(stderr, "{} antennas send VDIF packets to 3 machines for {} s: a calibrator and two targets\n",
               kAntennas, kRounds / kSecond);
  }

  void transmit(std::size_t index, Round from, Round until) {
    script_.start({{self_exe(), "sky", path("graph.toml"), antenna(index), "--sky", path("sky.json"), "--from",
                    to_string(from), "--until", to_string(until)},
                   {self_exe(), "digitise", path("graph.toml"), "--from", to_string(from), "--to", addresses_[index]}});
  }

  void observe() {
    await([](const json& status) { return acked(status, 0) >= kDies; });
    fmt::print(stderr, "{} has died\n", antenna(kVictim));
    await([](const json& status) { return acked(status, kVictim) > kDies; });
    fmt::print(stderr, "the cluster has flagged it, and goes on\n");
    await([](const json& status) { return acked(status, 0) >= kReturns; });
    // It comes back with the time of the others, however long that took.
    const auto now = static_cast<Round>(to_seconds(std::chrono::steady_clock::now() - began_) * kSecond);
    transmit(kVictim, std::min(now, kRounds), kRounds);
    fmt::print(stderr, "{} is back\n", antenna(kVictim));
    kill_an_engines_machine(await([](const json& status) { return saved(status) >= kMachineDies; }));
    script_.wait();

    const json status = await([](const json& status) { return status["state"] == "done"; });
    const auto restarted =
        std::ranges::count_if(status["nodes"], [](const json& node) { return node["restarts"] > 0; });
    fmt::print(stderr, "all {} rounds are saved; {} of {} nodes were restarted\n", saved(status), restarted,
               status["nodes"].size());
  }

  static json named(const json& list, const json& name) {
    return *std::ranges::find(list, name, [](const json& entry) { return entry["name"]; });
  }
  static Round saved(const json& status) { return status["outputs"].at(0)["saved"]; }
  static Round acked(const json& status, std::size_t index) { return named(status["inputs"], antenna(index))["acked"]; }

  template <class Condition>
  json await(Condition condition) {
    while (true) {
      const bool last_chance = !script_.busy();
      if (const auto text = script_.output_of({self_exe(), "status", "--dir", path("cluster"), "--json"})) {
        if (json status = json::parse(*text); !status["inputs"].empty() && condition(status)) return status;
      }
      if (last_chance) throw Failure("the run did not go as planned; see " + path("demo.log"));
      script_.sleep(250ms);
    }
  }

  // An engine is part way through an integration, so it has the most to lose.
  static void kill_an_engines_machine(const json& status) {
    const json machine = named(status["machines"], named(status["nodes"], "engine0")["machine"]);
    const pid_t agent = machine["pid"];
    TL_ASSERT(agent > 1);
    or_fail(kill(-agent, SIGKILL), "kill a machine");
    fmt::print(stderr, "killed machine {} and all its nodes, with {} rounds saved\n",
               machine["name"].get<std::string>(), saved(status));
  }

  void make_pictures() {
    script_.start({{self_exe(), "read", "--dir", path("cluster"), "visibilities"},
                   {self_exe(), "ms", path("graph.toml"), "--to", path("night.ms"), "--flag-edges", "4"}});
    script_.wait();
    setenv("OPENBLAS_NUM_THREADS", "1", 1);  // WSClean refuses to run with a threaded OpenBLAS.
    for (std::size_t index = 0; index < kTargets.size(); ++index) {
      const std::string name = path(kTargets[index]);
      Script::Words wsclean = radio::words_of(
          "wsclean -j 2 -size 600 600 -scale 24asec -niter 20000 -mgain 0.8 -threshold 0.003 "
          "-no-update-model-required");
      wsclean.insert(wsclean.end(), {"-field", to_string(index + 1), "-name", name, path("night.ms")});
      script_.start({wsclean});
      script_.wait();
      script_.start({{self_exe(), "picture", name + "-image.fits", "--sky", path("sky.json"), "--to", name + ".png"}});
      script_.wait();
      fmt::print(stderr, "a target, with a ring where each source should be: {}.png\n", name);
    }
  }

  int audit() {
    script_.start({{self_exe(), "export", "--dir", path("cluster"), "--to", path("archive")}});
    script_.wait();
    const auto verdict = script_.output_of({self_exe(), "audit", path("archive")});
    if (!verdict) throw Failure("the audit failed; run `tidelock audit " + path("archive") + "` to see why");
    fmt::print("audit of {}: {}", path("archive"), *verdict);
    return 0;
  }

  std::filesystem::path dir_;
  Script script_;
  std::chrono::steady_clock::time_point began_;
  std::vector<Address> addresses_;  // Of each antenna's receiver.
};

Action define(CLI::App& app) {
  const auto dir = std::make_shared<std::string>();
  app.add_option("--dir", *dir, "A new or empty folder, for the cluster and all the results")->required();
  app.footer("It runs `etcd` and `wsclean`, of Debian's packages etcd-server and wsclean.");
  return [dir] {
    std::filesystem::create_directories(*dir);
    if (!std::filesystem::is_empty(*dir)) throw BadInput(*dir + " is not empty; name a new folder");
    return Demo(*dir).run();
  };
}

const Command kCommand(Group::radio, "demo",
                       "Observe for a short night, lose an antenna and a machine, then draw and audit the result",
                       define);

}  // namespace
}  // namespace tidelock::cli
