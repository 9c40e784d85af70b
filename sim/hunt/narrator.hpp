// While it lives, log lines say which simulated process wrote them and when, or else are dropped.
#pragma once

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "cluster/cluster_map.hpp"
#include "world/world.hpp"

namespace tidelock::sim {

class Narrator {
 public:
  Narrator(const World& world, bool verbose) : before_(spdlog::default_logger()) {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("sim", std::make_shared<Sink>(world)));
    spdlog::default_logger()->set_level(verbose ? spdlog::level::debug : spdlog::level::off);
  }
  ~Narrator() { spdlog::set_default_logger(before_); }

 private:
  class Sink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
   public:
    explicit Sink(const World& world) : world_(world) {}

   private:
    void sink_it_(const spdlog::details::log_msg& line) override {
      const Process* process = world_.running();
      fmt::print("{:10.6f} {:10} {}\n", to_seconds(world_.now()),
                 process != nullptr ? process->computer().name() + "/" + process->name() : "", line.payload);
    }
    void flush_() override {}

    const World& world_;
  };

  std::shared_ptr<spdlog::logger> before_;
};

// One line for the machines and nodes, and one for each log that has changed.
void narrate(const ClusterRecord& cluster, const Plan& before, const Plan& plan);
// The same for every run that has changed since `told`, which it brings up to date.
void narrate(ClusterMap& told, const ClusterMap& map);

}  // namespace tidelock::sim
