// A graph with very many links is watched by its stages. Each link is still there for whoever asks.
#pragma once

#include "cluster/status.hpp"

namespace tidelock {

inline bool has_many_links(const Status& status) { return status.link_count > 2048; }

// Of many links, leaves the one between any two stages that is furthest from half full, and those written on `machine`.
void keep_telling_links(Status& status, const std::string& machine);

// What the page shows, as JSON: a status, with the `size` of the whole. With many links it has a node for each stage,
// which has the figures of the one that is furthest behind, and only the feeds that fare worst.
std::string to_page_json(Status status);

}  // namespace tidelock
