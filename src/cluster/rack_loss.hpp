// Whether a whole rack may be lost now, as status and `check` say it.
#pragma once

#include "cluster/status.hpp"
#include "core/racks.hpp"

namespace tidelock {

struct RackLoss {
  std::size_t racks = 0;  // That are declared.
  std::string why_not;    // Empty if nothing would be lost with any one of them, and the runs would go on.

  bool is_bearable() const { return why_not.empty(); }
  std::string to_text() const;
};

// By the machines alone.
RackLoss rack_loss(const Racks& racks, std::size_t in_service, const std::function<bool(MachineId)>& is_at_hand);
RackLoss rack_loss(const Status& status);

}  // namespace tidelock
