// Pieces of one cut, as one file or one transfer: an index with its size and checksum, then the pieces.
#pragma once

#include <vector>

#include "checkpoint/piece.hpp"
#include "core/machine.hpp"

namespace tidelock {

Buffers make_bundle(RunId run, const std::vector<Piece>& pieces);
// The sound pieces, if the bundle is of this run. Damage costs only what it touches.
std::vector<Piece> open_bundle(RunId run, const Buffer& bundle);

}  // namespace tidelock
