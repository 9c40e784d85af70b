// What a machine's operator says that it can sustain. It steers placement, and limits nothing.
#pragma once

#include <cstdint>

#include "core/fields.hpp"

namespace tidelock {

// 0 is unknown.
struct Bandwidth {
  std::uint32_t network_mbit_s = 0;  // Each way, while all the other machines send too.
  std::uint32_t disk_mb_s = 0;       // Of synced writes.
  TL_FIELDS(network_mbit_s, disk_mb_s)
  bool operator==(const Bandwidth&) const = default;
};

}  // namespace tidelock
