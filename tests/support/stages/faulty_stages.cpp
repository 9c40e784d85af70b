// A stage that adds up its input, and goes wrong in the way that its `fault` says from round `at` on.
#include <chrono>
#include <csignal>
#include <cstdio>
#include <thread>
#include <tidelock/stage.hpp>

#ifndef OFF_BY_ONE_AT
#define OFF_BY_ONE_AT UINT64_MAX
#endif

struct Sum : tidelock::Stage {
  explicit Sum(const tidelock::Setup& setup) : fault(setup.get<std::string>("fault")), at(setup.get("at")) {}

  void step(const tidelock::Step& step) override {
    for (const std::uint32_t word : step.inputs[0].as<std::uint32_t>()) total += word;
    if (step.round == OFF_BY_ONE_AT) ++total;
    if (step.round >= at) go_wrong();
    for (std::uint32_t& word : step.ports[0].as<std::uint32_t>()) word = total;
  }
  void state(tidelock::State& state) override { state(total); }

  void go_wrong() {
    if (fault == "clock") total += std::chrono::steady_clock::now().time_since_epoch().count();
    if (fault == "throw") throw std::runtime_error("the dish is on fire");
    if (fault == "throw a number") throw 42;
    if (fault == "segfault") std::raise(SIGSEGV);
    if (fault == "killed") std::raise(SIGKILL);
    // The fault is then the name of a file, which the first process to get here takes away.
    for (const bool spins = fault.starts_with('/') && std::remove(fault.c_str()) == 0; spins;)
      std::this_thread::yield();
  }

  std::string fault;
  tidelock::Round at;
  std::uint32_t total = 0;
};

TIDELOCK_PLUGIN({.name = "sum",
                 .inputs = {1, 1},
                 .ports = {1, 1},
                 .params = {{.name = "fault", .kind = tidelock::Kind::text, .fallback = std::string()},
                            {.name = "at", .fallback = std::int64_t{0}}},
                 .make = tidelock::make<Sum>})
