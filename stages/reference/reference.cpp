#include "reference.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "kernels.hpp"

namespace tidelock::reference {
namespace {

constexpr std::size_t kMostRounds = 32;  // For the stages that copy. What they copy should still be in the cache.

// Ports: any number, of any size. Parameters: seed.
class Noise final : public Stage {
 public:
  explicit Noise(const Setup& setup) : seed_(static_cast<Word>(setup.get("seed"))) {}

  void step(const Step& step) override {
    if (step.ports.empty()) return;
    const PortFrame& longest = *std::ranges::max_element(step.ports, {}, &PortFrame::size);
    for (std::size_t i = 0; i < step.rounds; ++i) fill_noise(seed_, step.round + i, longest.later(i).as<std::byte>());
    for (const PortFrame& port : step.ports) {
      if (port.size < longest.size) {
        for (std::size_t i = 0; i < step.rounds; ++i) std::memcpy(port.later(i).data, longest.later(i).data, port.size);
      } else if (port.data != longest.data) {
        std::memcpy(port.data, longest.data, step.rounds * port.size);
      }
    }
  }

 private:
  Word seed_;
};

// Input: the feed, which the runtime supplies. Ports: any number, of the feed's size.
class Input final : public Stage {
 public:
  explicit Input(const Setup& /*setup*/) {}

  void step(const Step& step) override {
    for (const PortFrame& port : step.ports) std::memcpy(port.data, step.inputs[0].data, step.rounds * port.size);
  }
};

// Inputs and ports: any number, of any size. Parameters: seed, pages, work.
class Mix final : public Stage {
 public:
  explicit Mix(const Setup& setup)
      : pages_(static_cast<std::size_t>(setup.get("pages"))), work_(static_cast<Word>(setup.get("work"))) {
    auto next = static_cast<Word>(setup.get("seed"));
    for (Page& page : pages_) std::ranges::generate(page.words, [&] { return hash(next++); });
  }

  void step(const Step& step) override { mix_(pages_[step.round % pages_.size()], step, work_); }
  void state(State& state) override { state.bytes(std::as_writable_bytes(std::span(pages_))); }

 private:
  std::vector<Page> pages_;
  Word work_;
  decltype(Kernels::mix) mix_ = usable_kernels().front().mix;
};

// Fetching a frame from another core's cache costs more than the arithmetic on it, in all three stages.
Cost cost_of_frames(const Setup& setup) {
  constexpr double kNsPerByte = 0.07;
  const auto total = [](const std::vector<std::size_t>& sizes) { return std::reduce(sizes.begin(), sizes.end(), 0.0); };
  return {.round_ns = kNsPerByte * (total(setup.input_bytes) + total(setup.port_bytes))};
}

Cost cost_of_mix(const Setup& setup) {
  constexpr double kNsPerPass = 70;
  return {.round_ns = cost_of_frames(setup).round_ns + kNsPerPass * static_cast<double>(setup.get("work")),
          .state_bytes = static_cast<std::size_t>(setup.get("pages")) * sizeof(Page)};
}

}  // namespace

void fill_noise(std::uint32_t seed, Round round, std::span<std::byte> frame) {
  const Word key = hash(hash(hash(seed + 1) + static_cast<Word>(round >> 32)) + static_cast<Word>(round));
  usable_kernels().front().noise(key, frame);
}

std::vector<StageType> stages() {
  const Parameter seed{.name = "seed", .min = 0, .max = UINT32_MAX};
  const Parameter pages{.name = "pages", .fallback = std::int64_t{1}, .min = 1, .max = 1 << 20};
  const Parameter work{.name = "work", .fallback = std::int64_t{0}, .min = 0, .max = UINT32_MAX};
  return {
      {.name = "noise",
       .inputs = {0, 0},
       .params = {seed},
       .cost = cost_of_frames,
       .make = make<Noise>,
       .most_rounds = kMostRounds},
      {.name = "input",
       .inputs = {1, 1},
       .params = {{"attended", Kind::boolean, false}},
       .cost = cost_of_frames,
       .make = make<Input>,
       .most_rounds = kMostRounds},
      {.name = "mix", .params = {seed, pages, work}, .cost = cost_of_mix, .make = make<Mix>},
  };
}

}  // namespace tidelock::reference
