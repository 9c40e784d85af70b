// The runtime has no table of leap seconds. A family of stages that has one lends it with a namespace-scope object.
#pragma once

#include <cstdint>

namespace tidelock::cli {

struct LeapSeconds {
  // The seconds that pass while UTC goes on by `utc_s` from `start`, which is in seconds since 1970.
  using Elapsed = double (*)(std::int64_t start, double utc_s);

  explicit LeapSeconds(Elapsed by_its_table) { elapsed() = by_its_table; }
  static Elapsed& elapsed() {
    static Elapsed lent = [](std::int64_t, double utc_s) { return utc_s; };
    return lent;
  }
};

}  // namespace tidelock::cli
