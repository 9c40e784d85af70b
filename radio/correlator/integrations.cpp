#include "radio/correlator/integrations.hpp"

#include <utility>

namespace tidelock::radio {

Integrations::Integrations(const Correlator& correlator, Round from)
    : correlator_(correlator), baselines_(baseline_count(correlator.inputs.size())), round_(from) {
  current_.index = divide_up(from - std::min(from, correlator.first_slice(0)), correlator.integration_rounds);
  current_.visibilities.resize(correlator.channels * baselines_);
}

const Integration* Integrations::add(ByteView frame) {
  TL_ASSERT(frame.size() == correlator_.frame_bytes);
  if (std::exchange(returned_, false)) ++current_.index;
  const Round round = round_++;
  if (round < correlator_.first_slice(current_.index)) return nullptr;

  const std::size_t slice = round - correlator_.first_slice(current_.index);
  std::span<std::byte> rest = std::as_writable_bytes(std::span(current_.visibilities));
  returned_ = true;
  for (const Engine& engine : correlator_.engines) {
    const std::size_t bytes = engine.channels * baselines_ * sizeof(Visibility);
    const std::size_t begin = std::min(slice * engine.slice_bytes, bytes);
    const std::size_t end = std::min(begin + engine.slice_bytes, bytes);
    std::ranges::copy(frame.first(end - begin), rest.subspan(begin).begin());
    returned_ &= end == bytes;
    frame = frame.subspan(engine.slice_bytes);
    rest = rest.subspan(bytes);
  }
  return returned_ ? &current_ : nullptr;
}

}  // namespace tidelock::radio
