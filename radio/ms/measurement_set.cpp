#include "radio/ms/measurement_set.hpp"

#include <casacore/casa/Arrays/ArrayLogical.h>
#include <casacore/measures/Measures/MCPosition.h>
#include <casacore/measures/Measures/MeasConvert.h>
#include <casacore/measures/Measures/MeasTable.h>
#include <casacore/measures/Measures/Stokes.h>
#include <casacore/ms/MeasurementSets/MSColumns.h>
#include <casacore/ms/MeasurementSets/MeasurementSet.h>
#include <casacore/tables/DataMan/TiledColumnStMan.h>
#include <casacore/tables/DataMan/TiledShapeStMan.h>
#include <casacore/tables/Tables/SetupNewTab.h>

#include <algorithm>
#include <cmath>

namespace tidelock::radio {
namespace {

using casacore::IPosition;
using casacore::Matrix;
using casacore::MS;
using casacore::Vector;
using Description = MeasurementSet::Description;

Vector<double> to_vector(const std::array<double, 3>& values) { return {values[0], values[1], values[2]}; }

std::unique_ptr<MS> create(const std::string& path, ssize_t products, ssize_t channels) {
  casacore::TableDesc columns = MS::requiredTableDesc();
  const IPosition shape{products, channels};
  MS::addColumnToDesc(columns, MS::DATA, shape, casacore::ColumnDesc::FixedShape);
  MS::addColumnToDesc(columns, MS::WEIGHT_SPECTRUM, shape, casacore::ColumnDesc::FixedShape);
  columns.rwColumnDesc("FLAG").setShape(shape);
  for (const char* column : {"WEIGHT", "SIGMA"}) columns.rwColumnDesc(column).setShape(IPosition{products});
  std::vector<casacore::String> scalars = columns.columnNames().tovector();
  const auto is_array = [&](const casacore::String& name) { return columns.columnDesc(name).isArray(); };
  scalars.erase(std::remove_if(scalars.begin(), scalars.end(), is_array), scalars.end());
  columns.defineHypercolumn("TiledScalars", 1, Vector<casacore::String>(scalars));

  // Every column is tiled, since only tiles are kept apart from their index, as StandIn needs.
  casacore::SetupNewTable setup(path, columns, casacore::Table::NewNoReplace);
  setup.bindAll(casacore::TiledColumnStMan("TiledScalars", IPosition{4096}));
  setup.bindColumn("FLAG_CATEGORY",
                   casacore::TiledShapeStMan("TiledFLAG_CATEGORY", IPosition{products, channels, 1, 8}));
  const auto tile = [&](const std::string& column, const IPosition& cell, ssize_t rows) {
    setup.bindColumn(column, casacore::TiledColumnStMan("Tiled" + column, cell.concatenate(IPosition{rows})));
  };
  for (const char* column : {"DATA", "WEIGHT_SPECTRUM", "FLAG"}) tile(column, shape, 32768 / channels);
  for (const char* column : {"WEIGHT", "SIGMA"}) tile(column, IPosition{products}, 8192);
  tile("UVW", IPosition{3}, 8192);
  auto set = std::make_unique<MS>(setup, casacore::TableLock(casacore::TableLock::NoLocking));
  set->createDefaultSubtables(casacore::Table::New);
  casacore::MSMainColumns(*set).setUVWRef(casacore::Muvw::J2000);
  return set;
}

// Its name, and how far away it is in metres.
std::pair<std::string, double> nearest_observatory(const std::array<double, 3>& site) {
  std::pair<std::string, double> nearest = {"", INFINITY};
  for (const casacore::String& name : casacore::MeasTable::Observatories()) {
    casacore::MPosition place;
    casacore::MeasTable::Observatory(place, name);
    const Vector<double> at = casacore::MPosition::Convert(place, casacore::MPosition::ITRF)().getValue().getValue();
    const double metres = std::hypot(at[0] - site[0], at[1] - site[1], at[2] - site[2]);
    if (metres < nearest.second) nearest = {name, metres};
  }
  return nearest;
}

void describe_antennas(MS& set, const Description& description) {
  set.antenna().addRow(description.antennas.size(), true);
  casacore::MSAntennaColumns antennas(set.antenna());
  for (std::size_t row = 0; row < description.antennas.size(); ++row) {
    antennas.name().put(row, description.antennas[row]);
    antennas.station().put(row, description.antennas[row]);
    antennas.type().put(row, "GROUND-BASED");
    antennas.mount().put(row, description.mount);
    antennas.position().put(row, to_vector(description.positions[row]));
    antennas.dishDiameter().put(row, description.dishes_m[row]);
  }
}

void describe_feeds(MS& set, const Description& description) {
  const int count = description.polarisations;
  Vector<casacore::String> names{"X", "Y"};
  Vector<double> angles{description.feed_angles_rad[0], description.feed_angles_rad[1]};
  names.resize(count, true);
  angles.resize(count, true);
  set.feed().addRow(description.antennas.size(), true);
  casacore::MSFeedColumns feeds(set.feed());
  for (std::size_t row = 0; row < description.antennas.size(); ++row) {
    feeds.antennaId().put(row, static_cast<int>(row));
    feeds.spectralWindowId().put(row, -1);
    feeds.beamId().put(row, -1);
    feeds.time().put(row, description.start);
    feeds.numReceptors().put(row, count);
    feeds.polarizationType().put(row, names);
    feeds.polResponse().put(row, Matrix<casacore::Complex>::identity(count));
    feeds.beamOffset().put(row, Matrix<double>(2, count, 0.0));
    feeds.receptorAngle().put(row, angles);
  }
}

void describe_bands(MS& set, const Description& description) {
  const std::size_t channels = description.channels_hz.size() / description.bands;
  const Vector<double> widths(channels, description.channel_width_hz);
  set.spectralWindow().addRow(description.bands, true);
  set.dataDescription().addRow(description.bands, true);
  casacore::MSSpWindowColumns band(set.spectralWindow());
  for (std::size_t row = 0; row < description.bands; ++row) {
    const double* first = &description.channels_hz[row * channels];
    band.numChan().put(row, static_cast<int>(channels));
    band.refFrequency().put(row, *first);
    band.measFreqRef().put(row, casacore::MFrequency::TOPO);
    band.chanFreq().put(row, Vector<double>(std::vector<double>(first, first + channels)));
    band.chanWidth().put(row, widths);
    band.effectiveBW().put(row, Vector<double>(channels, description.noise_width_hz));
    band.resolution().put(row, widths);
    band.totalBandwidth().put(row, description.channel_width_hz * static_cast<double>(channels));
    band.netSideband().put(row, 1);
    casacore::MSDataDescColumns(set.dataDescription()).spectralWindowId().put(row, static_cast<int>(row));
  }
}

// With one polarisation the graph does not say which it is. For an unpolarised sky, any is Stokes I.
void describe_polarisations(MS& set, int count) {
  const int products = count * count;
  Vector<int> types(products);
  Matrix<int> feeds(2, products);
  for (int product = 0; product < products; ++product) {
    types(product) = count == 1 ? casacore::Stokes::I : casacore::Stokes::XX + product;
    feeds(0, product) = product / count;
    feeds(1, product) = product % count;
  }
  set.polarization().addRow(1, true);
  casacore::MSPolarizationColumns polarisation(set.polarization());
  polarisation.numCorr().put(0, products);
  polarisation.corrType().put(0, types);
  polarisation.corrProduct().put(0, feeds);
}

// State 0 is a target's, and 1 a calibrator's.
void describe_states(MS& set) {
  set.state().addRow(2, true);
  casacore::MSStateColumns states(set.state());
  states.obsMode().put(0, "OBSERVE_TARGET#ON_SOURCE");
  states.obsMode().put(1, "CALIBRATE_PHASE#ON_SOURCE,CALIBRATE_AMPLI#ON_SOURCE,CALIBRATE_BANDPASS#ON_SOURCE");
  states.sig().fillColumn(true);
}

// casacore only reads it.
template <class T>
casacore::Array<T> view(const IPosition& shape, const std::vector<T>& values) {
  return {shape, const_cast<T*>(values.data()), casacore::SHARE};
}

void put_coordinates(casacore::MSMainColumns& columns, const casacore::Slicer& rows,
                     const MeasurementSet::Moment& moment, int field) {
  const IPosition& count = rows.length();
  const auto fill = [&](auto& column, auto value) {
    column.putColumnRange(rows, Vector<decltype(value)>(count, value));
  };
  columns.antenna1().putColumnRange(rows, view(count, moment.first));
  columns.antenna2().putColumnRange(rows, view(count, moment.second));
  columns.dataDescId().putColumnRange(rows, view(count, moment.bands));
  columns.uvw().putColumnRange(rows, view(IPosition{3, count[0]}, moment.uvw));
  fill(columns.time(), moment.time);
  fill(columns.timeCentroid(), moment.time);
  fill(columns.interval(), moment.interval);
  fill(columns.scanNumber(), moment.scan);
  fill(columns.stateId(), moment.is_calibrator ? 1 : 0);
  fill(columns.processorId(), -1);
  fill(columns.fieldId(), field);
  for (auto* column : {&columns.arrayId(), &columns.observationId(), &columns.feed1(), &columns.feed2()})
    fill(*column, 0);
}

// As in CASA, WEIGHT and SIGMA are those of one typical channel, and not of the whole band.
void put_data(casacore::MSMainColumns& columns, const casacore::Slicer& rows, const MeasurementSet::Moment& moment,
              ssize_t products) {
  const ssize_t count = rows.length()[0];
  const IPosition shape{products, static_cast<ssize_t>(moment.data.size()) / products / count, count};
  casacore::Array<bool> flags(shape);
  std::transform(moment.weights.begin(), moment.weights.end(), flags.data(), [](float weight) { return weight == 0; });
  casacore::Array<float> sigmas(IPosition{products, count}, 1.0F);
  Vector<bool> row_flags(count, true);
  for (std::size_t i = 0; i < moment.medians.size(); ++i) {
    if (moment.medians[i] == 0) continue;
    sigmas.data()[i] = 1 / std::sqrt(moment.medians[i]);
    row_flags[i / products] = false;
  }
  columns.exposure().putColumnRange(rows, view(rows.length(), moment.exposures));
  columns.data().putColumnRange(rows, view(shape, moment.data));
  columns.weightSpectrum().putColumnRange(rows, view(shape, moment.weights));
  columns.flag().putColumnRange(rows, flags);
  columns.flagRow().putColumnRange(rows, row_flags);
  columns.weight().putColumnRange(rows, view(sigmas.shape(), moment.medians));
  columns.sigma().putColumnRange(rows, sigmas);
}

}  // namespace

MeasurementSet::MeasurementSet(const std::string& path, const Description& description)
    : products_(description.polarisations * description.polarisations) {
  set_ = create(path, products_, static_cast<ssize_t>(description.channels_hz.size() / description.bands));
  describe_antennas(*set_, description);
  describe_feeds(*set_, description);
  describe_bands(*set_, description);
  describe_polarisations(*set_, description.polarisations);
  describe_states(*set_);
  name_telescope(description);
}

MeasurementSet::~MeasurementSet() {
  static auto& abandoned = *new (std::nothrow) std::vector<std::unique_ptr<MS>>;  // casacore writes as it closes.
  if (set_) abandoned.push_back(std::move(set_));
}

void MeasurementSet::close() {
  set_->flush(true);
  set_.reset();
}

std::map<std::string, std::string> MeasurementSet::keywords_of(const std::string& path) try {
  const casacore::Table table(path, casacore::TableLock(casacore::TableLock::NoLocking));
  const casacore::TableRecord& record = table.keywordSet();
  std::map<std::string, std::string> keywords;
  for (int i = 0; i < static_cast<int>(record.nfields()); ++i) {
    if (record.type(i) == casacore::TpString) keywords[record.name(i)] = record.asString(i);
  }
  return keywords;
} catch (const casacore::AipsError&) {
  return {};
}

// CASA takes the array's place from its name, and its summary of a set throws on a name that is not in its table.
void MeasurementSet::name_telescope(const Description& description) {
  std::string name = description.telescope;
  if (name.empty()) {
    const auto [nearest, metres] = nearest_observatory(description.site);
    name = nearest;
    doubt_ = "the telescope has no name, so the set says " + name + ", which is " +
             std::to_string(std::lround(metres / 1000)) + " km away; give `correlator --telescope`";
  } else if (casacore::MPosition place; !casacore::MeasTable::Observatory(place, name)) {
    doubt_ = "casacore knows no telescope " + name + "; add it to CASA's Observatories table, or listobs will fail";
  }
  set_->observation().addRow(1, true);
  casacore::MSObservationColumns(set_->observation()).telescopeName().put(0, name);
}

int MeasurementSet::field_of(const Moment& moment) {
  const auto [entry, is_new] = fields_.try_emplace({moment.field, moment.ra_rad, moment.dec_rad}, fields_.size());
  const int row = entry->second;
  if (!is_new) return row;
  Matrix<double> centre(2, 1);
  centre(0, 0) = moment.ra_rad;
  centre(1, 0) = moment.dec_rad;
  set_->field().addRow(1, true);
  casacore::MSFieldColumns field(set_->field());
  field.name().put(row, moment.field);
  field.code().put(row, moment.is_calibrator ? "C" : "T");
  field.time().put(row, moment.time);
  field.sourceId().put(row, -1);
  field.phaseDir().put(row, centre);
  field.delayDir().put(row, centre);
  field.referenceDir().put(row, centre);
  return row;
}

void MeasurementSet::add(const Moment& moment) {
  const int field = field_of(moment);
  const casacore::Slicer rows(IPosition{static_cast<ssize_t>(set_->nrow())},
                              IPosition{static_cast<ssize_t>(moment.first.size())});
  set_->addRow(moment.first.size());
  casacore::MSMainColumns columns(*set_);
  put_coordinates(columns, rows, moment, field);
  put_data(columns, rows, moment, products_);
  const Vector<double> range{columns.time()(0) - moment.interval / 2, moment.time + moment.interval / 2};
  casacore::MSObservationColumns(set_->observation()).timeRange().put(0, range);
}

void MeasurementSet::note(const std::map<std::string, std::string>& keywords) {
  for (const auto& [name, value] : keywords)
    set_->rwKeywordSet().define(casacore::String(name), casacore::String(value));
  set_->flush();
}

void MeasurementSet::add_history(const std::string& message) {
  const casacore::rownr_t row = set_->history().nrow();
  set_->history().addRow(1, true);
  casacore::MSHistoryColumns history(set_->history());
  history.time().put(row, casacore::MSObservationColumns(set_->observation()).timeRange()(0)(IPosition{1}));
  history.message().put(row, message);
  history.priority().put(row, "INFO");
  history.application().put(row, "tidelock ms");
  history.appParams().put(row, Vector<casacore::String>(1));
  history.cliCommand().put(row, Vector<casacore::String>(1));
}

}  // namespace tidelock::radio
