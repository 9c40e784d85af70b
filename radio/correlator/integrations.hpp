// Puts the slices in a correlator's output together again.
#pragma once

#include "radio/correlator/correlator.hpp"
#include "radio/correlator/labels.hpp"

namespace tidelock::radio {

// What became of the spectra of one input's channel, or of several.
struct Reception {
  double energy = 0;  // Of the good ones.
  std::uint64_t good = 0;
  std::uint64_t saturated = 0;
  std::uint64_t missing = 0;  // Lost or flagged.

  Reception& operator+=(const Reception& other);
  double power() const { return good == 0 ? 0 : energy / static_cast<double>(good) / kNominalPower; }
  double share(std::uint64_t count) const {
    return static_cast<double>(count) / static_cast<double>(good + saturated + missing);
  }
};

struct Integration {
  std::uint64_t index = 0;
  Scan scan;
  std::size_t inputs = 0;
  std::uint64_t spectra = 0;             // In each channel.
  std::vector<Visibility> visibilities;  // [channels][baselines]
  std::vector<std::uint32_t> saturated;  // [channels][inputs]

  const Visibility& at(std::size_t channel, std::size_t first, std::size_t second) const {
    return visibilities[channel * baseline_count(inputs) + baseline_index(first, second)];
  }
  Reception reception(std::size_t channel, std::size_t input) const;
};

// The frames say which rounds they are, so the output may be read from any round on. An integration that began to
// leave before then is passed over.
class Integrations {
 public:
  explicit Integrations(const Correlator& correlator);

  // Takes the next frame. Returns the integration that this completes, if any, which holds until another is complete.
  // Throws BadInput if the frame is not this correlator's, or does not follow the last.
  const Integration* add(ByteView frame);
  const Label& last_label() const { return label_; }

 private:
  void unpack();

  const Correlator& correlator_;
  LabelReader labels_;
  Label label_;
  std::vector<std::byte> results_;  // By channel.
  Integration current_;
  bool filling_ = false;
};

}  // namespace tidelock::radio
