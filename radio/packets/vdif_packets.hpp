// VDIF over UDP: a frame in each packet, perhaps after the eight bytes of serial number that VTP adds.
//
// A board's lanes are the channels of its threads, in a row: the first input's bands, then the next input's.
// Each thread has its own proof of the rate and its own sideband, and each channel its own validity.
#pragma once

#include <map>
#include <set>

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
  std::size_t parts_of_a_packet() const override { return parts_.count(); }
  std::size_t lanes() const override { return parts_.shape().lanes(); }
  std::string advice() const override { return advice_; }
  const RateProofs* rate_proofs() const override { return options_.trusts_rate ? nullptr : &rate_; }
  bool awaits_more() const override;
  std::string_view misfit() const override;

 private:
  ByteView frame_in(ByteView payload);
  bool is_of_the_feed(const VdifHeader& header) const;
  bool is_all_invalid(const VdifFormat& format, const VdifExtension& extension) const;
  void choose_sideband(const VdifHeader& header, const VdifExtension& extension);
  std::optional<Samples> cut_for_board(const VdifHeader& header, const VdifExtension& extension, ByteView codes,
                                       Samples packet, Tally& tally);

  VdifOptions options_;
  VdifDecoder decoder_;
  BoardParts parts_;
  std::map<Origin, std::map<std::size_t, Clipping>> clippings_;  // Then by lane.
  RateProofs rate_;
  std::size_t upper_frames_ = 0;  // By their headers, though --sideband lower was given.
  std::set<std::uint32_t> upper_threads_;
  bool are_all_upper_ = false;
  bool has_turned_any_ = false;
  std::string advice_;
  bool has_serials_ = false;  // As of the last packet that showed it.
};

// What a digitiser of 8 bits would send for these bytes of a feed. `first` is the header of its first frame.
Buffer make_vdif_packet(VdifHeader first, Position second_bytes, Position position, ByteView values);
// The same, with an extended header that states the sample rate, if one can.
Buffer make_vdif_packet_with_rate(const VdifHeader& first, Position second_bytes, Position position, ByteView values);

}  // namespace tidelock::radio
