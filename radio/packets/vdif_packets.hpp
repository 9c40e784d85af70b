// VDIF over UDP: a frame in each packet, perhaps after the eight bytes of serial number that VTP adds.
#pragma once

#include <map>

#include "radio/packets/datagram.hpp"
#include "radio/vdif/vdif_converter.hpp"

namespace tidelock::radio {

class VdifDepacketiser final : public Depacketiser {
 public:
  explicit VdifDepacketiser(const VdifOptions& options) : options_(options), decoder_(options.choice) {}
  std::unique_ptr<Depacketiser> copy() const override { return std::make_unique<VdifDepacketiser>(options_); }
  std::optional<Samples> take(const Datagram& datagram, Tally& tally) override;
  std::string advice() const override { return decoder_.advice().empty() ? advice_ : decoder_.advice(); }
  std::string misfit(bool has_ended) const override;
  std::string misfit_of(const Origin& stream) const override;
  std::optional<Position> change_of_rate() const override;

 private:
  ByteView frame_in(ByteView payload);

  VdifOptions options_;
  VdifDecoder decoder_;
  std::map<Origin, Clipping> clippings_;
  std::map<Origin, VdifRateCheck> rates_;  // With no destination, since a stream may be dealt out over several.
  std::string advice_;
  bool has_serials_ = false;  // As of the last packet that showed it.
};

// What a digitiser of 8 bits would send for these bytes of a feed. `first` is the header of its first frame.
Buffer make_vdif_packet(VdifHeader first, Position second_bytes, Position position, ByteView values);

}  // namespace tidelock::radio
