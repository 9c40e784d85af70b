// Pins: spans that retention leaves alone, with the input since the checkpoint before them.
#pragma once

#include "cluster/request.hpp"

namespace tidelock {

// `position` is that of the map which will have the change. Returns why not, or nothing.
// If no record comes before the span, it holds the rounds from `fallback` on (RunSteering::fallback_for).
std::string pin(const Request& request, const KeptCheckpoints& kept, Round fallback, Position position, Plan& plan);

// The astronomers' key cannot unpin, so it must leave the others half of a run's pins. Returns why not, or nothing.
std::string why_no_room_for_astronomers(const Request& request, const Plan& plan);

// A pin holds on to a checkpoint that there is, and not to one that should come. It moves up to a nearer one once that
// is on enough disks, which matters for rounds that were still to come, and back if its own is on no disk at all.
void steer_pins(Plan& plan, const KeptCheckpoints& kept, const RoundSet& safe_stretches, bool none_missing);

// A pin holds every log from its cut on, but a node starts from that cut only `offset` rounds later. Those of its
// output's rounds between that no pin was asked to keep: nothing can make them again, and nothing needs them.
RoundSet lead_ins(const Plan& plan, Round offset);

}  // namespace tidelock
