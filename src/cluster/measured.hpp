// What a machine delivers, as its own agent has measured it.
#pragma once

#include <cmath>

#include "core/error.hpp"
#include "core/fields.hpp"

namespace tidelock {

// One resource, in its unit per second.
struct Delivery {
  double used = 0;       // Lately.
  double limit = 0;      // The most that it delivered while work last waited for it; 0 if nothing is known.
  bool is_floor = true;  // No work has waited, so it has shown only that it can do this much.
  TL_FIELDS(used, limit, is_floor)
  bool operator==(const Delivery&) const = default;
  void check() const {
    well_formed(std::isfinite(used) && std::isfinite(limit) && used >= 0 && limit >= 0, "an absurd measurement");
  }
};

struct Measured {
  Delivery bytes_in;  // Over its network.
  Delivery bytes_out;
  Delivery cores;             // Those that its host really gives it.
  Delivery disk_bytes;        // Written and synced.
  bool awaits_trial = false;  // See cluster/speed_trial.hpp.
  TL_FIELDS(bytes_in, bytes_out, cores, disk_bytes, awaits_trial)
  bool operator==(const Measured&) const = default;
};

}  // namespace tidelock
