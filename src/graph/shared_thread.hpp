// On a cluster each stage has a process of its own. Where several share a thread, one that sets the floating-point
// mode, such as flush-to-zero, must not change another's results.
#pragma once

#include "graph/catalog.hpp"

namespace tidelock {

// The stage, which keeps that mode to itself.
std::unique_ptr<Stage> make_for_shared_thread(const StageType& type, const Setup& setup);

}  // namespace tidelock
