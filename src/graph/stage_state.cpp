#include "graph/stage_state.hpp"

namespace tidelock {

Buffer save_state(Stage& stage) {
  struct Saver final : State {
    void bytes(std::span<std::byte> memory) override {
      saved.append(reinterpret_cast<const char*>(memory.data()), memory.size());
    }
    std::string saved;
  } saver;
  stage.state(saver);
  return Buffer(std::move(saver.saved));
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
