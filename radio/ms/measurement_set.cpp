#include "radio/ms/measurement_set.hpp"

#include <casacore/casa/Arrays/ArrayLogical.h>
#include <casacore/measures/Measures/Stokes.h>
#include <casacore/ms/MeasurementSets/MSColumns.h>
#include <casacore/ms/MeasurementSets/MeasurementSet.h>
#include <casacore/tables/DataMan/TiledColumnStMan.h>
#include <casacore/tables/Tables/SetupNewTab.h>

#include <cmath>
#include <numeric>

namespace tidelock::radio {
namespace {

using casacore::IPosition;
using casacore::Matrix;
using casacore::MS;
using casacore::Vector;
using Description = MeasurementSet::Description;

Vector<double> to_vector(const std::array<double, 3>& values) { return {values[0], values[1], values[2]}; }

std::unique_ptr<MS> create(const std::string& path, ssize_t channels) {
  casacore::TableDesc columns = MS::requiredTableDesc();
  const IPosition shape{1, channels};
  MS::addColumnToDesc(columns, MS::DATA, shape, casacore::ColumnDesc::FixedShape);
  MS::addColumnToDesc(columns, MS::WEIGHT_SPECTRUM, shape, casacore::ColumnDesc::FixedShape);
  columns.rwColumnDesc("FLAG").setShape(shape);

  casacore::SetupNewTable setup(path, columns, casacore::Table::NewNoReplace);
  for (const std::string column : {"DATA", "WEIGHT_SPECTRUM", "FLAG"}) {
    setup.bindColumn(column, casacore::TiledColumnStMan("Tiled" + column, IPosition{1, channels, 32768 / channels}));
  }
  auto set = std::make_unique<MS>(setup);
  set->createDefaultSubtables(casacore::Table::New);
  return set;
}

void describe_antennas(MS& set, const Description& description) {
  set.antenna().addRow(description.antennas.size(), true);
  casacore::MSAntennaColumns antennas(set.antenna());
  for (std::size_t row = 0; row < description.antennas.size(); ++row) {
    antennas.name().put(row, description.antennas[row]);
    antennas.station().put(row, description.antennas[row]);
    antennas.type().put(row, "GROUND-BASED");
    antennas.mount().put(row, "ALT-AZ");
    antennas.position().put(row, to_vector(description.positions[row]));
    antennas.dishDiameter().put(row, 1);
  }
}

void describe_feeds(MS& set, const Description& description) {
  set.feed().addRow(description.antennas.size(), true);
  casacore::MSFeedColumns feeds(set.feed());
  for (std::size_t row = 0; row < description.antennas.size(); ++row) {
    feeds.antennaId().put(row, static_cast<int>(row));
    feeds.spectralWindowId().put(row, -1);
    feeds.beamId().put(row, -1);
    feeds.time().put(row, description.start);
    feeds.numReceptors().put(row, 1);
    feeds.polarizationType().put(row, Vector<casacore::String>(1, "X"));
    feeds.polResponse().put(row, Matrix<casacore::Complex>(1, 1, 1.0F));
    feeds.beamOffset().put(row, Matrix<double>(2, 1, 0.0));
    feeds.receptorAngle().put(row, Vector<double>(1, 0.0));
  }
}

void describe_band(MS& set, const Description& description) {
  const std::size_t channels = description.channels_hz.size();
  const Vector<double> widths(channels, description.channel_width_hz);
  set.spectralWindow().addRow(1, true);
  casacore::MSSpWindowColumns band(set.spectralWindow());
  band.numChan().put(0, static_cast<int>(channels));
  band.refFrequency().put(0, description.channels_hz[0]);
  band.measFreqRef().put(0, casacore::MFrequency::TOPO);
  band.chanFreq().put(0, Vector<double>(description.channels_hz));
  band.chanWidth().put(0, widths);
  band.effectiveBW().put(0, widths);
  band.resolution().put(0, widths);
  band.totalBandwidth().put(0, description.channel_width_hz * static_cast<double>(channels));
  band.netSideband().put(0, 1);
  set.dataDescription().addRow(1, true);
}

// An input has one polarisation, and the graph does not say which. For an unpolarised sky, any is Stokes I.
void describe_polarisation(MS& set) {
  set.polarization().addRow(1, true);
  casacore::MSPolarizationColumns polarisation(set.polarization());
  polarisation.numCorr().put(0, 1);
  polarisation.corrType().put(0, Vector<int>(1, casacore::Stokes::I));
  polarisation.corrProduct().put(0, Matrix<int>(2, 1, 0));
}

void describe_field(MS& set, const Description& description) {
  Matrix<double> centre(2, 1);
  centre(0, 0) = description.ra_rad;
  centre(1, 0) = description.dec_rad;
  set.field().addRow(1, true);
  casacore::MSFieldColumns field(set.field());
  field.name().put(0, "centre");
  field.time().put(0, description.start);
  field.sourceId().put(0, -1);
  field.phaseDir().put(0, centre);
  field.delayDir().put(0, centre);
  field.referenceDir().put(0, centre);
}

void put_coordinates(casacore::MSMainColumns& columns, casacore::rownr_t at, const MeasurementSet::Row& row) {
  columns.antenna1().put(at, row.first);
  columns.antenna2().put(at, row.second);
  columns.uvw().put(at, to_vector(row.uvw));
  columns.time().put(at, row.time);
  columns.timeCentroid().put(at, row.time);
  columns.interval().put(at, row.interval);
  columns.scanNumber().put(at, 1);
  columns.stateId().put(at, -1);
  columns.processorId().put(at, -1);
}

void put_data(casacore::MSMainColumns& columns, casacore::rownr_t at, const MeasurementSet::Row& row) {
  const IPosition shape{1, static_cast<ssize_t>(row.data.size())};
  const casacore::Array<float> weights(shape, row.weights.data());
  const float weight = std::reduce(row.weights.begin(), row.weights.end()) / static_cast<float>(row.weights.size());
  columns.data().put(at, casacore::Array<casacore::Complex>(shape, row.data.data()));
  columns.weightSpectrum().put(at, weights);
  columns.flag().put(at, weights == 0.0F);
  columns.flagRow().put(at, weight == 0);
  columns.exposure().put(at, row.interval * weight);
  columns.weight().put(at, Vector<float>(1, weight));
  columns.sigma().put(at, Vector<float>(1, weight == 0 ? 1 : 1 / std::sqrt(weight)));
}

}  // namespace

MeasurementSet::MeasurementSet(const std::string& path, const Description& description)
    : set_(create(path, static_cast<ssize_t>(description.channels_hz.size()))) {
  describe_antennas(*set_, description);
  describe_feeds(*set_, description);
  describe_band(*set_, description);
  describe_polarisation(*set_);
  describe_field(*set_, description);
  set_->observation().addRow(1, true);
  casacore::MSObservationColumns(set_->observation()).telescopeName().put(0, "Tidelock");
}

MeasurementSet::~MeasurementSet() = default;

void MeasurementSet::add(const std::vector<Row>& rows) {
  casacore::rownr_t at = set_->nrow();
  set_->addRow(rows.size(), true);
  casacore::MSMainColumns columns(*set_);
  for (const Row& row : rows) {
    put_coordinates(columns, at, row);
    put_data(columns, at++, row);
  }
  const Row& last = rows.back();
  const Vector<double> range{columns.time()(0) - last.interval / 2, last.time + last.interval / 2};
  casacore::MSObservationColumns(set_->observation()).timeRange().put(0, range);
  set_->flush();
}

}  // namespace tidelock::radio
