#pragma once

#include <cstdint>
#include <string>

#include "core/fields.hpp"
#include "core/machine.hpp"

namespace tidelock {

// Something that happened to the cluster, in the operator's words.
struct Event {
  enum class Kind : std::uint8_t { note, failure, recovery };

  std::int64_t unix_ms = 0;  // On the coordinator's clock.
  Kind kind = Kind::note;
  std::string text;
  RunId run = 0;  // 0 if it concerns them all.
  TL_FIELDS(unix_ms, kind, text, run)
};

}  // namespace tidelock
