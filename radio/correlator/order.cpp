#include "radio/correlator/order.hpp"

#include <fmt/format.h>

#include <charconv>
#include <set>
#include <sstream>

namespace tidelock::radio {
namespace {

[[noreturn]] void refuse(const std::string& problem) {
  throw BadInput(fmt::format("{}; write one of\n{}", problem, kOrders));
}

template <class Number>
void read_number(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size())
    refuse(fmt::format("'{}' is not a number of the right kind", text));
}

// Returns the keys that were given.
std::set<std::string> read_settings(std::istream& words, Correction& correction) {
  const std::map<std::string, double*> values = {{"gain", &correction.gain},
                                                 {"phase", &correction.phase_deg},
                                                 {"delay", &correction.delay_s},
                                                 {"rate", &correction.delay_rate}};
  std::set<std::string> keys;
  for (std::string word; words >> word;) {
    const std::string key = word.substr(0, word.find('='));
    if (key == word || (key != "from" && !values.contains(key)) || !keys.insert(key).second)
      refuse(fmt::format("'{}' does not belong here", word));
    const std::string_view value = std::string_view(word).substr(key.size() + 1);
    key == "from" ? read_number(value, correction.from) : read_number(value, *values.at(key));
  }
  return keys;
}

void complete_correction(Order& order, const std::set<std::string>& keys, const Correlator& correlator) {
  if (correlator.control.empty()) throw BadInput("the graph has no control feed; write it with `correlator --control`");
  Correction& correction = order.correction;
  correction.tag = Correction::kTag;
  correction.input = order.antenna == "all" ? Correction::kAllInputs
                                            : static_cast<std::uint16_t>(correlator.input_named(order.antenna));
  if (keys.contains("gain")) correction.fields |= Correction::kGain;
  if (keys.contains("phase")) correction.fields |= Correction::kPhase;
  if (keys.contains("delay")) correction.fields |= Correction::kDelay;
  if (keys.contains("rate") && !keys.contains("delay")) refuse("a rate needs the delay that it starts from");
  if (keys.contains("rate") && !keys.contains("from")) refuse("a rate needs the round that it starts from");
  if (correction.fields == 0) refuse("that corrects nothing");
  if (!correction.in_range())
    throw BadInput("keep gain within 0 to 1e6, phase within 360, delay within 1 and rate within 0.001");
}

}  // namespace

std::optional<Order> Order::parse(const std::string& line, const Correlator& correlator) {
  std::istringstream words(line.substr(0, line.find('#')));
  std::string verb;
  if (!(words >> verb)) return std::nullopt;
  Order order;
  if (verb != "correct" && verb != "missing" && verb != "back") refuse(fmt::format("'{}' is no order", verb));
  if (!(words >> order.antenna)) refuse("name an antenna");
  const std::set<std::string> keys = read_settings(words, order.correction);
  if (verb == "correct") {
    complete_correction(order, keys, correlator);
    return order;
  }
  order.verb = verb == "back" ? Verb::back : Verb::missing;
  if (keys.size() != (order.verb == Verb::back ? keys.count("from") : 0))
    refuse(fmt::format("'{}' takes no such settings", verb));
  correlator.input_named(order.antenna);
  return order;
}

}  // namespace tidelock::radio
