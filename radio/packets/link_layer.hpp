// The UDP datagram in a captured packet.
#pragma once

#include <functional>

#include "radio/packets/datagram.hpp"

namespace tidelock::radio {

// What comes before IP. The "cooked" ones are what Linux gives a capture of all interfaces.
enum class LinkLayer { ethernet, cooked, cooked_2, none };

// Is given the start of a datagram of which a packet has no more. Its port is 0 if even that is cut off.
using OnCut = std::function<void(const Datagram& start, std::size_t whole_bytes)>;

// Nothing for other protocols, or for a datagram that is not whole, which is counted.
std::optional<Datagram> datagram_in(LinkLayer layer, ByteView packet, Tally& tally, const OnCut& on_cut = {});

}  // namespace tidelock::radio
