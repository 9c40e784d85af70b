#include "radio/correlator/dada.hpp"

#include <fmt/chrono.h>

namespace tidelock::radio {

std::string dada_header(const Correlator& correlator, std::size_t band, Rounds span) {
  constexpr std::size_t kHeaderBytes = 4096;
  const Observation& seen = correlator.observation;
  const std::size_t round_bytes = correlator.transform.frame_bytes;
  const std::size_t channels = correlator.is_channelised ? correlator.transform.channels : 1;
  // FREQ is the middle of all the channels, and a spectrum has the band's frequency in the upper of its middle two.
  const double offset_hz = correlator.real ? seen.bandwidth_hz / 2
                           : channels > 1  ? -correlator.channel_width_hz() / 2
                                           : 0;
  const std::string day_part = fmt::format("{:.15f}", static_cast<double>(seen.start % 86400) / 86400);
  std::string header = fmt::format(
      "HEADER DADA\nHDR_VERSION 1.0\nHDR_SIZE {}\nDADA_VERSION 1.0\nINSTRUMENT tidelock\nUTC_START {:%F-%T}\n"
      "MJD_START {}{}\nOBS_OFFSET {}\nFILE_SIZE {}\nFREQ {}\nBW {}\nTSAMP {}\nNBIT 8\nNDIM {}\nNPOL 1\nNCHAN {}\n",
      kHeaderBytes, fmt::gmtime(seen.start), 40587 + seen.start / 86400, day_part.substr(1), span.first * round_bytes,
      (span.end - span.first) * round_bytes, (correlator.band_hz(band) + offset_hz) / 1e6, seen.bandwidth_hz / 1e6,
      1e6 * static_cast<double>(channels) / seen.bandwidth_hz / (correlator.real ? 2 : 1), correlator.real ? 1 : 2,
      channels);
  std::string telescope = correlator.telescope.empty() ? "unknown" : correlator.telescope;
  std::ranges::replace(telescope, ' ', '_');  // Readers take one word.
  // Only the plan is at hand, and an order may have turned the array elsewhere.
  header += fmt::format("TELESCOPE {}\nSOURCE unknown\n", telescope);
  header.resize(kHeaderBytes);
  return header;
}

}  // namespace tidelock::radio
