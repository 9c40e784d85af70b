#include "radio/packets/vdif_packets.hpp"

#include <fmt/format.h>

#include <cstring>

#include "radio/packets/sequencer.hpp"

namespace tidelock::radio {
namespace {

constexpr std::size_t kSerialBytes = 8;
constexpr std::size_t kMostStreams = 1024;

// Empty unless a header there gives the right length.
ByteView frame_at(ByteView payload, std::size_t skipped) {
  if (payload.size() < skipped + VdifHeader::kLegacyBytes) return {};
  const ByteView frame = payload.subspan(skipped);
  const VdifFormat format = VdifHeader::parse(frame).format;
  return format.frame_bytes == frame.size() && format.header_bytes < frame.size() ? frame : ByteView{};
}

}  // namespace

// Both places may give the right length: after a serial number, the first takes the header's seconds for that.
ByteView VdifDepacketiser::frame_in(ByteView payload) {
  const ByteView bare = frame_at(payload, 0);
  const ByteView numbered = frame_at(payload, kSerialBytes);
  const auto is_sound = [&](ByteView frame) {
    if (frame.empty()) return false;
    const VdifHeader header = VdifHeader::parse(frame);
    return header.format.flaw().empty() && decoder_.misfit(header.format).empty() &&
           header.misfit(options_.sample_rate).empty();
  };
  if (bare.empty() && numbered.empty()) return {};
  if (bare.empty() || numbered.empty()) {
    has_serials_ = bare.empty();
  } else if (is_sound(bare) != is_sound(numbered)) {
    has_serials_ = is_sound(numbered);
  }
  return has_serials_ ? numbered : bare;
}

bool VdifDepacketiser::is_of_the_feed(const VdifHeader& header) const {
  const std::uint32_t first = options_.choice.thread;
  return header.thread >= first && std::size_t{header.thread - first} * header.format.channels < options_.shape.lanes();
}

bool VdifDepacketiser::is_all_invalid(const VdifFormat& format, const VdifExtension& extension) const {
  if (lanes() == 1) return extension.marks_invalid(options_.choice.channel);
  for (std::uint32_t channel = 0; channel < format.channels; ++channel) {
    if (!extension.marks_invalid(channel)) return false;
  }
  return true;
}

// --sideband lower spares the threads whose headers say upper. It is refused once all are known to.
void VdifDepacketiser::choose_sideband(const VdifHeader& header, const VdifExtension& extension) {
  if (options_.choice.lower_sideband != true) return;
  const bool is_lower = !extension.says_upper_sideband();
  decoder_.choose_sideband(is_lower);
  has_turned_any_ |= is_lower;
  if (!is_lower) {
    ++upper_frames_;
    upper_threads_.insert(header.thread);
  }
  are_all_upper_ = !has_turned_any_ && upper_threads_.size() * header.format.channels >= lanes();
}

bool VdifDepacketiser::awaits_more() const {
  return decoder_.coding().awaits_more() || (!has_turned_any_ && upper_frames_ < kReachPackets * upper_threads_.size());
}

std::string_view VdifDepacketiser::misfit() const {
  if (are_all_upper_) return VdifExtension::kDeniesLowerSideband;
  return decoder_.coding().misfit();
}

std::optional<Samples> VdifDepacketiser::cut_for_board(const VdifHeader& header, const VdifExtension& extension,
                                                       ByteView codes, Samples packet, Tally& tally) {
  const Shape& shape = options_.shape;
  const std::size_t channels = header.format.channels;
  const std::size_t bytes = header.format.values();
  if ((channels % shape.bands != 0 && shape.bands % channels != 0) || bytes % sizeof(Sample) != 0) {
    return tally.leave_out(&Tally::malformed,
                           fmt::format("its {} channels do not fit inputs of {} bands", channels, shape.bands));
  }
  const std::size_t first_lane = (header.thread - options_.choice.thread) * channels;
  const Payload payload = {.first_input = shape.first_input + first_lane / shape.bands,
                           .inputs = divide_up(channels, shape.bands),
                           .first_band = shape.first_band + first_lane % shape.bands,
                           .bands = std::min(channels, shape.bands),
                           .samples = bytes / sizeof(Sample)};
  const Position first_sample = packet.position / static_cast<Position>(sizeof(Sample));
  if (!parts_.admits(payload, first_sample, tally)) return {};
  packet.bytes_per_s *= shape.lanes();
  if (header.invalid) return parts_.cut(payload, first_sample, std::move(packet));
  packet.values = Buffer::build(channels * bytes, [&](std::span<std::byte> values) {
    for (std::size_t channel = 0; channel < channels; ++channel) {
      const std::size_t place = channel % payload.bands * payload.inputs + channel / payload.bands;
      const std::span<std::byte> own = values.subspan(place * bytes, bytes);
      decoder_.choose_channel(channel);
      if (extension.marks_invalid(channel)) {
        std::ranges::fill(own, kFlagByte);
      } else if (!decoder_.decode(header.format, codes, packet.position, own,
                                  clippings_[packet.origin][first_lane + channel])) {
        tally.saturated += bytes;
      }
    }
    decoder_.choose_channel(0);
  });
  return parts_.cut(payload, first_sample, std::move(packet));
}

std::optional<Samples> VdifDepacketiser::take(const Datagram& datagram, Tally& tally) {
  const ByteView frame = frame_in(datagram.payload);
  if (frame.empty()) return tally.leave_out(&Tally::malformed, "it is not a VDIF frame");
  VdifHeader header = VdifHeader::parse(frame);
  const VdifFormat& format = header.format;
  if (std::string flaw = format.flaw(); !flaw.empty()) return tally.leave_out(&Tally::malformed, std::move(flaw));
  if (!is_of_the_feed(header)) {
    return tally.leave_out(&Tally::foreign, fmt::format("it is of --thread {}", header.thread));
  }
  if (leaves_out(format.station, tally)) return {};
  const VdifExtension extension(format, frame, options_.choice);
  header.invalid |= is_all_invalid(format, extension);
  for (const std::string& misfit :
       {decoder_.misfit(format), header.invalid ? "" : extension.misfit(options_.sample_rate)}) {
    if (!misfit.empty()) return tally.leave_out(&Tally::malformed, misfit);
  }
  const Origin origin{datagram.sender, format.station, datagram.destination};
  if (clippings_.size() > kMostStreams) clippings_.clear();
  if (!options_.trusts_rate && options_.sample_rate % format.samples() == 0)
    rate_.see(header, extension, options_.sample_rate);
  if (std::string misfit = header.misfit(options_.sample_rate); !misfit.empty())
    return tally.leave_out(&Tally::malformed, std::move(misfit));
  if (!options_.start && header.invalid) return tally.leave_out(&Tally::before, "it is marked invalid");
  if (!options_.start) options_.start = start_by_default(options_, header);

  Samples samples{.position = header.position(*options_.start, options_.sample_rate),
                  .size = static_cast<Position>(format.values()),
                  .origin = origin,
                  .bytes_per_s = options_.sample_rate * format.parts,
                  .second = header.seconds_after(0),
                  .thread = header.thread};
  if (!header.invalid) choose_sideband(header, extension);
  if (lanes() > 1) return cut_for_board(header, extension, frame.subspan(format.header_bytes), samples, tally);
  if (header.invalid) return samples;
  if (advice_.empty()) advice_ = extension.advice();
  samples.values = Buffer::build(format.values(), [&](std::span<std::byte> values) {
    if (!decoder_.decode(format, frame.subspan(format.header_bytes), samples.position, values, clippings_[origin][0]))
      tally.saturated += values.size();
  });
  return samples;
}

namespace {

Buffer make_packet(VdifHeader header, Position second_bytes, Position position, ByteView values, bool states_rate) {
  header.format.header_bytes = 32;
  header.format.frame_bytes = header.format.header_bytes + values.size();
  header.format.channels = 1;
  header.format.bits = 8;
  header.seconds += position / second_bytes;
  header.frame = position % second_bytes / std::ssize(values);
  header.invalid = std::memchr(values.data(), std::to_integer<int>(kFlagByte), values.size()) != nullptr;
  return Buffer::build(header.format.frame_bytes, [&](std::span<std::byte> packet) {
    header.write(packet);
    if (states_rate) VdifExtension::state_rate(packet, second_bytes);
    std::ranges::transform(values, &packet[header.format.header_bytes],
                           [](std::byte value) { return value ^ std::byte{0x80}; });
  });
}

}  // namespace

Buffer make_vdif_packet(VdifHeader first, Position second_bytes, Position position, ByteView values) {
  return make_packet(first, second_bytes, position, values, false);
}

Buffer make_vdif_packet_with_rate(const VdifHeader& first, Position second_bytes, Position position, ByteView values) {
  return make_packet(first, second_bytes, position, values, true);
}

}  // namespace tidelock::radio
