// How far a peer is behind in what one machine has handed to it. The coordinator finds stragglers by these.
#pragma once

#include <cstdint>

#include "core/fields.hpp"
#include "core/types.hpp"

namespace tidelock {

struct TrunkLag {
  MachineId peer = 0;
  std::uint32_t round_trip_us = 0;  // With all the queueing on the way.
  std::uint8_t percent = 0;         // Of the tightest link's bound that is then on the wire, as frames or as credits.
  bool silent = false;              // The peer has missed its turn to say something.
  bool watched = true;              // This machine is one of its watchers, so those turns come often.
  bool unanswered = false;          // It has not been heard in this generation. The coordinator is not told.
  TL_FIELDS(peer, round_trip_us, percent, silent, watched)
};

// Of a log's member, behind the middle one.
struct MemberLag {
  MachineId member = 0;
  std::uint8_t percent = 0;  // Of the backlog that the head can keep for it. At 100 it holds the log up.
  TL_FIELDS(member, percent)
};

}  // namespace tidelock
