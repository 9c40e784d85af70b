// The difference between two versions of some bytes, which is small if they are alike.
#pragma once

#include "core/buffer.hpp"

namespace tidelock {

Buffer make_patch(const Buffer& before, const Buffer& after);
// Throws Malformed if the patch does not fit `before`, or would give more than `most_bytes`.
Buffer apply_patch(const Buffer& before, const Buffer& patch, std::size_t most_bytes);

}  // namespace tidelock
