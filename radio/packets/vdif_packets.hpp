// VDIF over UDP: a frame in each packet, perhaps after the eight bytes of serial number that VTP adds.
//
// A board's lanes are the channels of its threads, in a row: the first input's bands, then the next input's.
#pragma once

#include <map>

#include "radio/packets/board_parts.hpp"
#include "radio/packets/datagram.hpp"
#include "radio/vdif/vdif_converter.hpp"

namespace tidelock::radio {

class VdifDepacketiser final : public Depacketiser {
 public:
  explicit VdifDepacketiser(const VdifOptions& options, bool is_live = true)
      : options_(options), decoder_(options.choice), parts_(options.shape), rate_(is_live) {}
  std::unique_ptr<Depacketiser> copy() const override { return std::make_unique<VdifDepacketiser>(options_); }
  std::optional<Samples> take(const Datagram& datagram, Tally& tally) override;
  bool has_more_parts() const override { return parts_.has_more(); }
  Samples next_part() override { return parts_.next(); }
  std::string advice() const override { return advice_; }
  const RateProof* rate_proof() const override { return options_.trusts_rate ? nullptr : &rate_; }
  const CodingCheck* coding_check() const override { return &decoder_.coding(); }

 private:
  ByteView frame_in(ByteView payload);
  bool is_of_the_feed(const VdifHeader& header) const;
  std::optional<Samples> cut_for_board(const VdifHeader& header, ByteView codes, Samples packet, Tally& tally);

  VdifOptions options_;
  VdifDecoder decoder_;
  BoardParts parts_;
  std::map<Origin, std::map<std::size_t, Clipping>> clippings_;  // Then by lane.
  RateProof rate_;
  std::string advice_;
  bool has_serials_ = false;  // As of the last packet that showed it.
};

// What a digitiser of 8 bits would send for these bytes of a feed. `first` is the header of its first frame.
Buffer make_vdif_packet(VdifHeader first, Position second_bytes, Position position, ByteView values);
// The same, with an extended header that states the sample rate, if one can.
Buffer make_vdif_packet_with_rate(const VdifHeader& first, Position second_bytes, Position position, ByteView values);

}  // namespace tidelock::radio
