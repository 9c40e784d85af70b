// A whole observation, made of the same commands that an operator would run. DIR/demo.log lists them.
#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "linux/graph/load_graph.hpp"
#include "radio/cli/script.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/design.hpp"

namespace tidelock::cli {
namespace {

using nlohmann::json;

constexpr std::size_t kAntennas = 24;
constexpr std::uint64_t kIntegrations = 7;
constexpr const char* kRate = "500";  // Rounds a second: slow motion, so that a laptop keeps up and there is a midway.

// Five sources in the shape of the Southern Cross, at a third of its size.
radio::SkyModel southern_cross(radio::Direction centre) {
  return {{{radio::beside(centre, -0.04, -1.03), 0.30},
           {radio::beside(centre, 0.85, 0.10), 0.20},
           {radio::beside(centre, 0.17, 0.96), 0.15},
           {radio::beside(centre, -0.52, 0.42), 0.09},
           {radio::beside(centre, -0.27, -0.13), 0.06}}};
}

class Demo {
 public:
  explicit Demo(const std::filesystem::path& dir) : dir_(dir), script_(dir / "demo.log") {}

  int run() {
    plan();
    observe();
    make_picture();
    return audit();
  }

 private:
  std::string path(const char* name) const { return dir_ / name; }

  void plan() {
    radio::Design design = {
        .layout = radio::spiral_layout(kAntennas, 500), .channels = 64, .integration = 512, .engines = 2};
    radio::complete(design);
    std::ofstream(path("graph.toml")) << radio::write_graph(design);
    std::ofstream(path("sky.json")) << radio::to_json(southern_cross(design.scans[0].centre));
    correlator_ = radio::Correlator::in(load_graph(path("graph.toml")).graph);
    rounds_ = correlator_.first_slice(kIntegrations);
  }

  void observe() {
    fmt::print(stderr, "{} antennas observe 5 sources for {} rounds, on 3 machines\n", kAntennas, rounds_);
    const std::string rounds = std::to_string(rounds_);
    script_.start({{self_exe(), "run", path("graph.toml"), "--dir", path("cluster"), "--machines", "3", "--rounds",
                    rounds, "--rate", kRate}});
    await([](const json& status) { return status["state"] == "running"; });
    for (const radio::Input& input : correlator_.inputs) {
      script_.start({{self_exe(), "sky", path("graph.toml"), input.name, "--sky", path("sky.json"), "--until", rounds,
                      "--rate", kRate},
                     {self_exe(), "feed", "--dir", path("cluster"), input.name}});
    }
    kill_an_engines_machine(await([&](const json& status) { return saved(status) >= rounds_ / 2; }));
    script_.wait();

    const json status = await([](const json& status) { return status["state"] == "done"; });
    const auto restarted =
        std::ranges::count_if(status["nodes"], [](const json& node) { return node["restarts"] > 0; });
    fmt::print(stderr, "all {} rounds are saved; {} of {} nodes were restarted\n", saved(status), restarted,
               status["nodes"].size());
  }

  static Round saved(const json& status) { return status["outputs"].at(0)["saved"]; }

  template <class Condition>
  json await(Condition condition) {
    while (true) {
      const bool last_chance = !script_.busy();
      if (const auto text = script_.output_of({self_exe(), "status", "--dir", path("cluster"), "--json"})) {
        if (json status = json::parse(*text); condition(status)) return status;
      }
      if (last_chance) throw Failure("the run did not go as planned; see " + path("demo.log"));
      script_.sleep(250ms);
    }
  }

  // An engine is half way through an integration, so it has the most to lose.
  static void kill_an_engines_machine(const json& status) {
    const auto named = [](const json& list, const json& name) {
      return *std::ranges::find(list, name, [](const json& entry) { return entry["name"]; });
    };
    const json machine = named(status["machines"], named(status["nodes"], "engine0")["machine"]);
    const pid_t agent = machine["pid"];
    TL_ASSERT(agent > 1);
    or_fail(kill(-agent, SIGKILL), "kill a machine");
    fmt::print(stderr, "killed machine {} and all its nodes, with {} rounds saved\n",
               machine["name"].get<std::string>(), saved(status));
  }

  void make_picture() {
    script_.start({{self_exe(), "read", "--dir", path("cluster"), correlator_.output},
                   {self_exe(), "ms", path("graph.toml"), "--to", path("sky.ms"), "--flag-edges", "8"}});
    script_.wait();
    setenv("OPENBLAS_NUM_THREADS", "1", 1);  // WSClean refuses to run with a threaded OpenBLAS.
    script_.start(
        {{"wsclean", "-j", "2", "-size", "600", "600", "-scale", "20asec", "-niter", "5000", "-mgain", "0.8",
          "-auto-threshold", "3", "-no-update-model-required", "-no-dirty", "-name", path("wsclean"), path("sky.ms")}});
    script_.wait();
    script_.start(
        {{self_exe(), "picture", path("wsclean-image.fits"), "--sky", path("sky.json"), "--to", path("sky.png")}});
    script_.wait();
    fmt::print(stderr, "the sky, with a ring where each source should be: {}\n", path("sky.png"));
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
  radio::Correlator correlator_;
  Round rounds_ = 0;
};

Action define(CLI::App& app) {
  const auto dir = std::make_shared<std::string>();
  app.add_option("--dir", *dir, "A new or empty folder, for the cluster and all the results")->required();
  return [dir] {
    std::filesystem::create_directories(*dir);
    if (!std::filesystem::is_empty(*dir)) throw BadInput(*dir + " is not empty; name a new folder");
    return Demo(*dir).run();
  };
}

const Command kCommand(Group::radio, "demo",
                       "Observe a simulated sky, lose a machine midway, then draw and audit the result", define);

}  // namespace
}  // namespace tidelock::cli
