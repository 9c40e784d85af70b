#include "radio/correlator/integrations.hpp"

#include <cstring>

namespace tidelock::radio {

Reception& Reception::operator+=(const Reception& other) {
  return *this = {energy + other.energy, good + other.good, saturated + other.saturated, missing + other.missing};
}

Reception Integration::reception(std::size_t channel, std::size_t input) const {
  const Visibility& own = at(channel, input, input);
  const std::uint32_t too_large = saturated[channel * inputs + input];
  return {own.re, own.weight, too_large, spectra - own.weight - too_large};
}

Integrations::Integrations(const Correlator& correlator)
    : correlator_(correlator),
      labels_(correlator.output, "visibilities", correlator.design),
      results_(correlator.output_channels * channel_result_bytes(correlator.inputs.size())) {
  current_.inputs = correlator.inputs.size();
  current_.spectra = correlator.integration_rounds / correlator.transform.cell_rounds() * kSpectraPerRound;
  current_.visibilities.resize(correlator.output_channels * baseline_count(correlator.inputs.size()));
  current_.saturated.resize(correlator.output_channels * correlator.inputs.size());
}

const Integration* Integrations::add(ByteView frame) {
  TL_ASSERT(frame.size() == correlator_.frame_bytes);
  const Label& label = label_ = labels_.read(frame);
  if (label.round < correlator_.first_slice(0)) return nullptr;
  const Round since = label.round - correlator_.first_slice(0);
  const std::size_t slice = since % correlator_.integration_rounds;
  if (slice != 0 && !filling_) return nullptr;

  frame = frame.subspan(sizeof label);
  std::span<std::byte> rest = results_;
  filling_ = false;
  for (const Engine& engine : correlator_.engines) {
    const std::size_t bytes = engine.channels * channel_result_bytes(correlator_.inputs.size());
    const std::size_t begin = std::min(slice * engine.slice_bytes, bytes);
    const std::size_t end = std::min(begin + engine.slice_bytes, bytes);
    copy_bytes(frame.first(end - begin), rest.subspan(begin).data());
    filling_ |= end < bytes;
    frame = frame.subspan(engine.slice_bytes);
    rest = rest.subspan(bytes);
  }
  if (filling_) return nullptr;
  current_.index = since / correlator_.integration_rounds;
  current_.scan = label.scan;
  unpack();
  return &current_;
}

void Integrations::unpack() {
  const std::size_t inputs = correlator_.inputs.size();
  const std::size_t baselines = baseline_count(inputs);
  for (std::size_t channel = 0; channel < correlator_.output_channels; ++channel) {
    const std::byte* result = &results_[channel * channel_result_bytes(inputs)];
    const std::size_t sums_bytes = baselines * sizeof(Visibility);
    std::memcpy(static_cast<void*>(&current_.visibilities[channel * baselines]), result, sums_bytes);
    std::memcpy(&current_.saturated[channel * inputs], result + sums_bytes, inputs * sizeof(std::uint32_t));
  }
}

}  // namespace tidelock::radio
