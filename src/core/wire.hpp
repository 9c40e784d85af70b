// Typed messages over a Connection. A message is a struct with TL_FIELDS and a `kType` unique within its lane.
#pragma once

#include "core/codec.hpp"
#include "core/network.hpp"

namespace tidelock {

template <class M>
void send(Connection& connection, const M& message, Buffers body = {}) {
  connection.send(M::kType, encode(message), std::move(body));
}

// Throws Malformed if the message is something else.
template <class M>
M expect(const Message& message) {
  well_formed(message.type == M::kType, "an unexpected message");
  return decode<M>(message.head);
}

}  // namespace tidelock
