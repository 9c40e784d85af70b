// From the correlator's terms to those of a Measurement Set.
#pragma once

#include "radio/correlator/integrations.hpp"
#include "radio/ms/measurement_set.hpp"

namespace tidelock::radio {

MeasurementSet::Description describe(const Correlator& correlator);

// A row for each baseline. The data is the mean product, where 1 is the power of a receiver at its
// nominal level. A weight is the share of the integration that was not flagged, or 0 in `edge` channels at each end of
// the band.
std::vector<MeasurementSet::Row> rows_of(const Correlator& correlator, const Integration& integration,
                                         std::size_t edge);

}  // namespace tidelock::radio
