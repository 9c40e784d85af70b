// Feeds that hold several inputs, or several bands, as one digitiser's stream does.
#pragma once

#include <string>

#include "radio/stages/shape.hpp"

namespace tidelock::radio {

struct Board {
  std::string name;  // Of its feed.
  Shape shape;
};

// How an array's lanes are divided among feeds.
struct Boarding {
  std::size_t inputs = 1;
  std::size_t bands = 0;           // 0 for all.
  std::size_t packet_samples = 0;  // Of each lane; 0 for a round's.
};

// By input, then by band. There are none if each feed is a whole input in the only band. Throws BadInput.
std::vector<Board> make_boards(const Boarding& boarding, const std::vector<std::string>& inputs, std::size_t bands,
                               std::size_t round_samples);

// As FIRST_INPUT-LAST,FIRST_BAND-LAST,BLOCK.
std::string to_text(const Shape& shape);
Shape parse_shape(const std::string& text);  // Throws BadInput.

}  // namespace tidelock::radio
