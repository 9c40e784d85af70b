// A Measurement Set, version 2: the format that CASA, WSClean and most calibration software read.
//
// This is all that knows casacore. Its headers do not compile as C++20 in release 3.5, so this file keeps to C++17.
#pragma once

#include <array>
#include <complex>
#include <memory>
#include <string>
#include <vector>

namespace casacore {
class MeasurementSet;
}

namespace tidelock::radio {

// One field, one band and one polarisation. Times are seconds from the start of the modified Julian date 0.
class MeasurementSet {
 public:
  struct Description {
    std::vector<std::string> antennas;
    std::vector<std::array<double, 3>> positions;  // Metres from the Earth's centre.
    std::vector<double> channels_hz;
    double channel_width_hz = 0;
    double ra_rad = 0;
    double dec_rad = 0;
    double start = 0;
  };

  struct Row {
    int first = 0;
    int second = 0;
    double time = 0;
    double interval = 0;
    std::array<double, 3> uvw = {};
    std::vector<std::complex<float>> data;  // By channel.
    std::vector<float> weights;             // By channel; 0 flags it.
  };

  MeasurementSet(const std::string& path, const Description& description);  // The path must not exist.
  ~MeasurementSet();

  // In order of time. They are written out before this returns.
  void add(const std::vector<Row>& rows);

 private:
  std::unique_ptr<casacore::MeasurementSet> set_;
};

}  // namespace tidelock::radio
