// A stage's state as bytes, and back.
#pragma once

#include <functional>

#include "core/buffer.hpp"
#include "core/types.hpp"

namespace tidelock {

using ByteSink = std::function<void(ByteView)>;

void save_state(Stage& stage, const ByteSink& sink);
Buffer save_state(Stage& stage);

// False if the stage lists more or fewer bytes than were saved. It is then of no use.
[[nodiscard]] bool restore_state(Stage& stage, ByteView saved);

}  // namespace tidelock
