#include "radio/correlator/sigproc.hpp"

#include <cmath>
#include <cstring>
#include <numeric>
#include <utility>

#include "radio/correlator/astrometry.hpp"

namespace tidelock::radio {
namespace {

void append(std::vector<std::byte>& file, ByteView bytes) { file.insert(file.end(), bytes.begin(), bytes.end()); }

template <class T>
void put(std::vector<std::byte>& file, const T& value) {
  if constexpr (std::is_arithmetic_v<T>) {
    append(file, std::as_bytes(std::span(&value, 1)));
  } else {
    const std::string_view text = value;
    put(file, static_cast<std::int32_t>(text.size()));
    append(file, std::as_bytes(std::span(text)));
  }
}

// 12:34:56.7 is the number 123456.7.
double sexagesimal(double units) {
  const std::int64_t microseconds = std::llround(std::abs(units) * 3600e6);
  const std::int64_t minutes = microseconds / 60'000'000;
  const std::int64_t digits = minutes / 60 * 10000 + minutes % 60 * 100;
  return std::copysign(static_cast<double>(digits) + static_cast<double>(microseconds % 60'000'000) / 1e6, units);
}

}  // namespace

SigprocWriter::SigprocWriter(Correlator correlator, BeamOutput beam, std::size_t average, bool fills)
    : correlator_(std::move(correlator)),
      beam_(std::move(beam)),
      average_(average),
      fills_(fills),
      labels_(beam_.name, "beams", beam_.design),
      cell_(kSpectraPerRound / beam_.average * correlator_.transform.kept),
      current_(correlator_.transform.kept),
      so_far_(current_.size()),
      row_(current_.size()) {
  insist(std::reduce(beam_.widths.begin(), beam_.widths.end()) == correlator_.transform.width(),
         fmt::format("give beam '{}' all {} channels", beam_.name, row_.size()));
}

double SigprocWriter::sample_seconds() const {
  return static_cast<double>(average_ * beam_.average) / correlator_.channel_width_hz();
}

void SigprocWriter::add_header(std::uint64_t cell, std::vector<std::byte>& file) const {
  const Observation& observation = correlator_.observation;
  const double seconds = static_cast<double>(cell * kSpectraPerRound) / correlator_.channel_width_hz() -
                         static_cast<double>(correlator_.held_back) / observation.bandwidth_hz;
  const auto field = [&](const char* name, const auto& value) {
    put(file, name);
    put(file, value);
  };
  put(file, "HEADER_START");
  field("source_name", beam_.name);
  field("telescope_id", 0);
  field("machine_id", 0);
  field("data_type", 1);
  field("barycentric", 0);
  field("src_raj", sexagesimal(std::fmod(beam_.towards.ra_deg + 360, 360) / 15));
  field("src_dej", sexagesimal(beam_.towards.dec_deg));
  field("tstart", 40587 + (static_cast<double>(observation.start) + utc_seconds(observation.start, seconds)) / 86400);
  field("tsamp", sample_seconds());
  field("fch1", correlator_.channel_hz(row_.size() - 1) / 1e6);
  field("foff", -correlator_.channel_width_hz() / 1e6);
  field("nchans", static_cast<std::int32_t>(row_.size()));
  field("nifs", 1);
  field("nbits", 32);
  put(file, "HEADER_END");
}

void SigprocWriter::add(ByteView frame, std::vector<std::byte>& file) {
  TL_ASSERT(frame.size() == beam_.frame_bytes);
  const Round round = labels_.read(frame).round;
  if (round < beam_.lag) return;
  const std::size_t cell_rounds = correlator_.transform.cell_rounds();
  const std::size_t past = (round - beam_.lag) % cell_rounds;
  if (!has_begun_ && past != 0) return;
  if (!std::exchange(has_begun_, true)) add_header((round - beam_.lag) / cell_rounds, file);

  const std::size_t channels = row_.size();
  const std::size_t slice_times = kSpectraPerRound / beam_.average / beam_.time_slices;
  const std::byte* from = frame.data() + sizeof(Label);
  std::size_t band = 0;
  for (const std::size_t width : beam_.widths) {
    for (std::size_t slice = 0; slice < beam_.time_slices; ++slice) {
      for (std::size_t channel = band + past * width; channel < band + (past + 1) * width; ++channel) {
        for (std::size_t time = slice * slice_times; time < (slice + 1) * slice_times; ++time, from += sizeof(float)) {
          if (channel < channels) std::memcpy(&cell_[time * channels + channel], from, sizeof(float));
        }
      }
    }
    band += width * cell_rounds;
  }
  for (std::size_t at = 0; at < cell_.size() && past + 1 == cell_rounds; at += channels)
    add_spectrum(std::span(cell_).subspan(at, channels), file);
}

void SigprocWriter::add_spectrum(std::span<const float> powers, std::vector<std::byte>& file) {
  for (std::size_t channel = 0; channel < powers.size(); ++channel) {
    current_[channel].sum += std::abs(powers[channel]);
    current_[channel].is_saturated |= std::signbit(powers[channel]);
    current_[channel].count += powers[channel] != 0 ? 1 : 0;
  }
  if (++averaged_ < average_) return;
  for (std::size_t channel = 0; channel < powers.size(); ++channel) {
    const Mean now = std::exchange(current_[channel], {});
    Mean& all = so_far_[channel];
    all = {all.sum + now.sum, all.count + now.count};
    flagged_ += now.count == 0 ? 1 : 0;
    const double filler = !fills_ ? 0 : all.count > 0 ? all.sum / all.count : 1;
    row_[row_.size() - 1 - channel] = static_cast<float>(now.count > 0 ? now.sum / now.count : filler);
    if (!now.is_saturated) continue;
    saturation_ = {saturation_.values + 1, std::min(saturation_.first_time, times_), times_,
                   std::min(saturation_.first_channel, channel), std::max(saturation_.last_channel, channel)};
  }
  append(file, std::as_bytes(std::span(row_)));
  averaged_ = 0;
  ++times_;
}

}  // namespace tidelock::radio
