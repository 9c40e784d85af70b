// Packets of a format that a plugin reads.
#pragma once

#include "radio/packets/board_parts.hpp"

namespace tidelock::radio {

class OwnDepacketiser final : public Depacketiser {
 public:
  // Round 0 was sampled in the second `start`, since 1970. The format must outlast this.
  OwnDepacketiser(const PacketFormat& format, const Shape& shape, std::int64_t start, double samples_per_s);
  std::unique_ptr<Depacketiser> copy() const override {
    return std::make_unique<OwnDepacketiser>(format_, parts_.shape(), start_, samples_per_s_);
  }
  std::optional<Samples> take(const Datagram& datagram, Tally& tally) override;
  bool has_more_parts() const override { return parts_.has_more(); }
  Samples next_part() override { return parts_.next(); }
  std::size_t parts_of_a_packet() const override { return parts_.count(); }
  std::size_t lanes() const override { return parts_.shape().lanes(); }

 private:
  const PacketFormat& format_;
  BoardParts parts_;
  std::int64_t start_;
  double samples_per_s_;
  // The same rate, exactly: so many samples in so many seconds.
  long double samples_;
  long double seconds_ = 1;
};

}  // namespace tidelock::radio
