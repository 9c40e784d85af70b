// A Measurement Set, version 2: the format that CASA, WSClean and most calibration software read.
//
// This is all that knows casacore. Its headers do not compile as C++20 in release 3.5, so this file keeps to C++17.
#pragma once

#include <array>
#include <complex>
#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <vector>

namespace casacore {
class MeasurementSet;
}

namespace tidelock::radio {

// A spectral window for each band. Times are seconds from the start of the modified Julian date 0, in UTC.
class MeasurementSet {
 public:
  struct Description {
    std::string telescope;            // If empty, that of the nearest observatory that casacore knows.
    std::array<double, 3> site = {};  // In the ITRF, in metres.
    std::vector<std::string> antennas;
    std::vector<std::array<double, 3>> positions;  // Likewise.
    std::string mount;
    std::vector<double> dishes_m;
    std::array<double, 2> feed_angles_rad = {};
    int polarisations = 1;  // One is written as Stokes I, and two as XX, XY, YX and YY.
    std::size_t bands = 1;
    std::vector<double> channels_hz;  // [bands][channels]
    double channel_width_hz = 0;
    double noise_width_hz = 0;
    double start = 0;
  };

  // The rows of one integration, column by column: one for each band of each pair of antennas.
  struct Moment {
    double time = 0;
    double interval = 0;
    int scan = 0;
    bool is_calibrator = false;
    std::string field;
    double ra_rad = 0;  // J2000.
    double dec_rad = 0;
    std::vector<int> first;
    std::vector<int> second;
    std::vector<int> bands;
    std::vector<double> uvw;                // [rows][3], J2000: the first antenna less the second.
    std::vector<std::complex<float>> data;  // [rows][channels][products]
    std::vector<float> weights;             // Likewise: 1 / the variance of each part of a value. 0 flags it.
    std::vector<float> medians;             // [rows][products]: of the weights that are not 0, if there are any.
    std::vector<double> exposures;  // The seconds that went into a value, as the mean of those that are not flagged.
  };

  // The path must not exist. It is for the caller to lock the set.
  MeasurementSet(const std::string& path, const Description& description);
  ~MeasurementSet();  // Unless it was closed, this leaves the files alone, since a write may just have failed.
  static std::map<std::string, std::string> keywords_of(const std::string& path);  // None if it cannot be read.

  const std::string& doubt() const { return doubt_; }  // About the telescope's name, for the user; or else empty.
  void add(const Moment& moment);                      // In order of time.
  // As keywords of the main table, in place of any of the same names. All is written out before this returns.
  void note(const std::map<std::string, std::string>& keywords);
  void add_history(const std::string& message);
  void close();

 private:
  void name_telescope(const Description& description);
  int field_of(const Moment& moment);

  std::unique_ptr<casacore::MeasurementSet> set_;
  ssize_t products_;
  std::string doubt_;
  std::map<std::tuple<std::string, double, double>, int> fields_;
};

}  // namespace tidelock::radio
