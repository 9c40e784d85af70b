#pragma once

namespace tidelock {

// The whole life of a node's process, which an agent has started with the descriptors of node_channel.hpp.
int node_main();

}  // namespace tidelock
