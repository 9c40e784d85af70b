// The three stages with exact bytes: noise, input and mix. docs/graph-file.md defines them.
#pragma once

#include <tidelock/stage.hpp>

namespace tidelock::reference {

std::vector<StageType> stages();

// What `noise` writes in `round`. The frame is whole words, at any alignment.
void fill_noise(std::uint32_t seed, Round round, std::span<std::byte> frame);

}  // namespace tidelock::reference
