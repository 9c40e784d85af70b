// Turns a beam's output into a SIGPROC filterbank file: a header, and then a float for each channel at each time, from
// the highest frequency down.
#pragma once

#include "radio/correlator/beams.hpp"
#include "radio/correlator/labels.hpp"

namespace tidelock::radio {

class SigprocWriter {
 public:
  // The values that are too small, since the largest of their inputs were left out.
  struct Saturation {
    std::uint64_t values = 0;
    std::uint64_t first_time = UINT64_MAX;
    std::uint64_t last_time = 0;
    std::size_t first_channel = SIZE_MAX;
    std::size_t last_channel = 0;
  };

  // Each time in the file is the mean of `average` of the beam's. The format has no flags, so a value with no good
  // input is 0, which no power is, or with `fills` its channel's mean so far. Throws BadInput.
  SigprocWriter(Correlator correlator, BeamOutput beam, std::size_t average, bool fills);

  // Takes the next frame, and appends to `file` what that completes. Throws BadInput if the frame is not this beam's,
  // or does not follow the last.
  void add(ByteView frame, std::vector<std::byte>& file);

  std::uint64_t times() const { return times_; }
  double sample_seconds() const;
  std::uint64_t flagged_values() const { return flagged_; }
  const Saturation& saturation() const { return saturation_; }

 private:
  struct Mean {
    double sum = 0;
    double count = 0;
    bool is_saturated = false;
  };

  void add_header(std::uint64_t cell, std::vector<std::byte>& file) const;
  void add_spectrum(std::span<const float> powers, std::vector<std::byte>& file);

  const Correlator correlator_;
  const BeamOutput beam_;
  const std::size_t average_;
  const bool fills_;
  LabelReader labels_;
  bool has_begun_ = false;
  std::vector<float> cell_;  // [times][channels]
  std::vector<Mean> current_;
  std::vector<Mean> so_far_;
  std::vector<float> row_;
  std::size_t averaged_ = 0;
  std::uint64_t times_ = 0;
  std::uint64_t flagged_ = 0;
  Saturation saturation_;
};

}  // namespace tidelock::radio
