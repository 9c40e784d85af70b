// The pins of `export --follow`, each of which holds all that one exporter has yet to deal with.
#pragma once

#include <string_view>

namespace tidelock {

inline constexpr std::string_view kFollowerPins = "follow-";  // Their names begin so.

}  // namespace tidelock
