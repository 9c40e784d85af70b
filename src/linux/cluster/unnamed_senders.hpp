// Whether a run may be started or resumed with a receiver.
#pragma once

#include <cstdlib>

#include "core/receiver_command.hpp"
#include "core/source.hpp"

namespace tidelock {

// Empty if it may. A site that has set a default for the senders has set it on every machine.
inline std::string why_receiver_is_refused(const Source& source) {
  const bool has_default = std::getenv("TIDELOCK_SENDER") != nullptr;  // NOLINT(*mt-unsafe)
  return source.kind != SourceKind::receiver || has_default ? "" : why_senders_are_unnamed(source.command);
}

}  // namespace tidelock
