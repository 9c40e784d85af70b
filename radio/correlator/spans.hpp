// How long a correlator's links are. Its latency goes to the corner turn and to the links into its outputs' nodes,
// since those hide a machine's stumble from the outputs, and give the thinnest links enough frames to fill a message.
#pragma once

#include "radio/correlator/division.hpp"

namespace tidelock::radio {

// Of a link, or added up along a path.
struct Span {
  Round delay = 0;
  Round bound = 0;

  Span operator+(Span other) const { return {delay + other.delay, bound + other.bound}; }
  bool operator==(const Span&) const = default;
};

struct Spans {
  Span deep;
  Span hop;  // Of every other link.
};

// Throws BadInput if the design's latency cannot be had.
Spans choose_spans(const Design& design, const Division& division);

}  // namespace tidelock::radio
