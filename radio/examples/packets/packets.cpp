// A made-up board's packets: a header, then one band of some inputs, as Sample[samples][inputs].
#include <cstring>
#include <tidelock/radio/packet_format.hpp>

using tidelock::radio::Payload;
using tidelock::radio::Sample;

struct Header {
  static constexpr std::uint16_t kMagic = 0xB0A2;

  std::uint16_t magic = kMagic;
  std::uint16_t band = 0;
  std::uint16_t first_input = 0;
  std::uint16_t inputs = 0;
  std::int64_t synchronised = 0;  // The second, since 1970, in which the board's counter was 0.
  std::uint64_t counter = 0;      // Of samples.
};

class BoardFormat final : public tidelock::radio::PacketFormat {
 public:
  std::optional<Payload> read(std::span<const std::byte> packet) const override {
    Header header;
    if (packet.size() < sizeof header) return std::nullopt;
    std::memcpy(&header, packet.data(), sizeof header);
    const std::size_t bytes = packet.size() - sizeof header;
    const std::size_t row_bytes = header.inputs * sizeof(Sample);
    if (header.magic != Header::kMagic || row_bytes == 0 || bytes % row_bytes != 0) return std::nullopt;
    return Payload{.first_input = header.first_input,
                   .inputs = header.inputs,
                   .first_band = header.band,
                   .second = header.synchronised,
                   .first_sample = header.counter,
                   .samples = bytes / row_bytes};
  }

  void decode(std::span<const std::byte> packet, const Payload& payload, std::span<Sample> samples) const override {
    transpose(&packet[sizeof(Header)], payload.samples, payload.inputs, samples.data());
  }

  std::vector<std::byte> write(const Payload& payload, std::span<const Sample> samples) const override {
    const Header header = {.band = static_cast<std::uint16_t>(payload.first_band),
                           .first_input = static_cast<std::uint16_t>(payload.first_input),
                           .inputs = static_cast<std::uint16_t>(payload.inputs),
                           .synchronised = payload.second,
                           .counter = payload.first_sample};
    std::vector<std::byte> packet(sizeof header + samples.size_bytes());
    std::memcpy(packet.data(), &header, sizeof header);
    transpose(samples.data(), payload.inputs, payload.samples, &packet[sizeof header]);
    return packet;
  }

 private:
  static void transpose(const void* from, std::size_t rows, std::size_t columns, void* to) {
    for (std::size_t column = 0; column < columns; ++column) {
      for (std::size_t row = 0; row < rows; ++row)
        static_cast<Sample*>(to)[column * rows + row] = static_cast<const Sample*>(from)[row * columns + column];
    }
  }
};

TIDELOCK_PACKET_FORMAT(BoardFormat)
