#include "graph/stage_state.hpp"

namespace tidelock {

void save_state(Stage& stage, const ByteSink& sink) {
  struct Saver final : State {
    void bytes(std::span<std::byte> memory) override { (*sink)(memory); }
    const ByteSink* sink = nullptr;
  } saver;
  saver.sink = &sink;
  stage.state(saver);
}

Buffer save_state(Stage& stage) {
  std::string saved;
  save_state(stage, [&](ByteView bytes) { saved.append(reinterpret_cast<const char*>(bytes.data()), bytes.size()); });
  return Buffer(std::move(saved));
}

bool restore_state(Stage& stage, ByteView saved) {
  struct Restorer final : State {
    void bytes(std::span<std::byte> memory) override {
      overrun = overrun || memory.size() > left.size();
      if (overrun) return;
      std::copy_n(left.begin(), memory.size(), memory.begin());
      left = left.subspan(memory.size());
    }
    ByteView left;
    bool overrun = false;
  } restorer;
  restorer.left = saved;
  stage.state(restorer);
  return !restorer.overrun && restorer.left.empty();
}

}  // namespace tidelock
