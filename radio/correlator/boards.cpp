#include "radio/correlator/boards.hpp"

#include <numeric>
#include <regex>

#include "radio/correlator/lines.hpp"

namespace tidelock::radio {

std::vector<Board> make_boards(const Boarding& boarding, const std::vector<std::string>& inputs, std::size_t bands,
                               std::size_t round_samples) {
  Shape shape = {.inputs = boarding.inputs,
                 .bands = boarding.bands != 0 ? boarding.bands : bands,
                 .block = std::gcd(boarding.packet_samples, round_samples)};
  insist(shape.inputs != 0 && inputs.size() % shape.inputs == 0,
         fmt::format("give --board-inputs a number that divides the {} inputs", inputs.size()));
  insist(bands % shape.bands == 0, fmt::format("give --board-bands a number that divides the {} bands", bands));
  std::vector<Board> boards;
  if (bands == 1 && shape.inputs == 1) return boards;
  for (; shape.first_input < inputs.size(); shape.first_input += shape.inputs) {
    const std::string name =
        shape.inputs == 1 ? inputs[shape.first_input] : fmt::format("board{}", shape.first_input / shape.inputs);
    for (shape.first_band = 0; shape.first_band < bands; shape.first_band += shape.bands)
      boards.push_back({shape.bands == bands ? name : fmt::format("{}_band{}", name, shape.first_band), shape});
  }
  return boards;
}

std::string to_text(const Shape& shape) {
  return fmt::format("{}-{},{}-{},{}", shape.first_input, shape.first_input + shape.inputs - 1, shape.first_band,
                     shape.first_band + shape.bands - 1, shape.block);
}

Shape parse_shape(const std::string& text) {
  static const std::regex kForm(R"((\d{1,4})(?:-(\d{1,4}))?,(\d{1,4})(?:-(\d{1,4}))?,(\d{1,6}))");
  const std::string remedy =
      fmt::format("'{}' is no board's shape; write FIRST_INPUT-LAST,FIRST_BAND-LAST,SAMPLES, as 0-15,0-3,64", text);
  std::smatch parts;
  insist(std::regex_match(text, parts, kForm), remedy);
  const auto number = [&](std::size_t at) {
    return number_in<std::size_t>(parts.str(parts[at].matched ? at : at - 1));
  };
  insist(number(1) <= number(2) && number(2) < kMaxInputs && number(3) <= number(4) && number(4) < kMaxBands &&
             number(5) > 0,
         remedy);
  return {number(1), number(2) + 1 - number(1), number(3), number(4) + 1 - number(3), number(5)};
}

}  // namespace tidelock::radio
