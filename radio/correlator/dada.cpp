#include "radio/correlator/dada.hpp"

#include <fmt/chrono.h>

namespace tidelock::radio {

std::string dada_header(const Correlator& correlator, Rounds span) {
  constexpr std::size_t kHeaderBytes = 4096;
  const Observation& band = correlator.observation;
  const std::size_t round_bytes = correlator.transform.frame_bytes;
  const std::string day_part = fmt::format("{:.15f}", static_cast<double>(band.start % 86400) / 86400);
  std::string header = fmt::format(
      "HEADER DADA\nHDR_VERSION 1.0\nHDR_SIZE {}\nDADA_VERSION 1.0\nINSTRUMENT tidelock\nUTC_START {:%F-%T}\n"
      "MJD_START {}{}\nOBS_OFFSET {}\nFILE_SIZE {}\nFREQ {}\nBW {}\nTSAMP {}\nNBIT 8\nNDIM {}\nNPOL 1\nNCHAN 1\n",
      kHeaderBytes, fmt::gmtime(band.start), 40587 + band.start / 86400, day_part.substr(1), span.first * round_bytes,
      (span.end - span.first) * round_bytes, (band.frequency_hz + (correlator.real ? band.bandwidth_hz / 2 : 0)) / 1e6,
      band.bandwidth_hz / 1e6, 1e6 / band.bandwidth_hz / (correlator.real ? 2 : 1), correlator.real ? 1 : 2);
  header.resize(kHeaderBytes);
  return header;
}

}  // namespace tidelock::radio
