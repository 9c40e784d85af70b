// A stage's state to bytes and back.
#pragma once

#include <cstring>
#include <functional>

#include "core/buffer.hpp"
#include "core/types.hpp"

namespace tidelock {

using ByteSink = std::function<void(ByteView)>;

inline void save_state(Stage& stage, const ByteSink& sink) {
  struct Saver final : State {
    const ByteSink* sink = nullptr;
    void bytes(std::span<std::byte> memory) override { (*sink)(memory); }
  } saver;
  saver.sink = &sink;
  stage.state(saver);
}

// Throws Failure if the stage does not take exactly what it gave.
inline void restore_state(Stage& stage, ByteView saved) {
  struct Restorer final : State {
    ByteView rest;
    void bytes(std::span<std::byte> memory) override {
      if (memory.size() > rest.size()) throw Failure("the stage restores more state than it saved");
      std::ranges::copy(rest.first(memory.size()), memory.begin());
      rest = rest.subspan(memory.size());
    }
  } restorer;
  restorer.rest = saved;
  stage.state(restorer);
  if (!restorer.rest.empty()) throw Failure("the stage restores less state than it saved");
}

}  // namespace tidelock
