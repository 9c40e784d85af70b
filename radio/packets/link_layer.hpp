// The UDP datagram in a captured packet.
#pragma once

#include "radio/packets/datagram.hpp"

namespace tidelock::radio {

// What comes before IP. The "cooked" ones are what Linux gives a capture of all interfaces.
enum class LinkLayer { ethernet, cooked, cooked_2, none };

// Nothing for other protocols, or for a datagram that is not whole, which is counted.
std::optional<Datagram> datagram_in(LinkLayer layer, ByteView packet, Tally& tally);

}  // namespace tidelock::radio
