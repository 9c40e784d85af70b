// From the correlator's terms to those of a Measurement Set. The signs are those that CASA and MeerKAT use, and not
// those of the format's definition: journal/observatory/the-signs-of-a-measurement-set.md says why.
#pragma once

#include "radio/correlator/integrations.hpp"
#include "radio/ms/measurement_set.hpp"

namespace tidelock::radio {

struct Flagging {
  std::size_t edge_channels = 0;  // At each end of each band.
  // Saturated spectra are in no sum, but leaving out the largest values makes the rest too small. An input's channel
  // is flagged for a whole integration if more than this share of it was saturated.
  double max_saturated = 0.001;
  // Ends the bias of short integrations, by weights that go by good seconds alone. Off, since those are the inverse of
  // the variance only for inputs at their nominal power. See journal/bugs/1393-weighted-mean-is-low.md.
  bool plain_weights = false;

  bool is_too_saturated(const Reception& own) const {
    return static_cast<double>(own.saturated) > max_saturated * static_cast<double>(own.good + own.saturated);
  }
};

// Weights that come from a value's own n spectra make a weighted mean low by 2 / n. Throws BadInput beyond 0.5%.
void check_weights(const Correlator& correlator, const Flagging& flagging);

MeasurementSet::Description describe(const Correlator& correlator);

// A row for each band of each pair of antennas. The data is the mean product, where 1 is the power of a receiver at its
// nominal level. A weight is 1 / the variance, by the radiometer equation and the inputs' measured powers. It uses the
// memory that `moment` has, and for a large array several threads.
void convert(const Correlator& correlator, const Integration& integration, const Flagging& flagging,
             MeasurementSet::Moment& moment);

}  // namespace tidelock::radio
