// Any bytes are either refused with an offset or give whole rounds, and how they are cut up makes no difference.
#include "radio/vdif/vdif_converter.hpp"

using namespace tidelock;

namespace {

struct Outcome {
  std::vector<std::byte> feed;
  std::string error;
  bool operator==(const Outcome&) const = default;
};

Outcome convert(const radio::VdifOptions& options, ByteView bytes, std::size_t piece) {
  Outcome outcome;
  radio::VdifConverter converter(
      options, [&](ByteView out) { outcome.feed.insert(outcome.feed.end(), out.begin(), out.end()); });
  try {
    for (std::size_t at = 0; at < bytes.size(); at += piece)
      converter.push(bytes.subspan(at, std::min(piece, bytes.size() - at)));
    converter.finish();
    converter.vouch();
    TL_ASSERT(outcome.feed.size() % options.round_bytes == 0);
    TL_ASSERT(!options.until || outcome.feed.size() == (*options.until - options.from) * options.round_bytes);
  } catch (const BadInput& error) {
    outcome.error = error.what();
    TL_ASSERT(outcome.error.find("byte offset") != std::string::npos);
  }
  return outcome;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  const std::uint32_t choices = data[0];
  radio::VdifOptions options = {.choice = {.channel = choices & 1},
                                .sample_rate = 1024,
                                .round_bytes = 48,
                                .from = choices >> 1 & 3,
                                .max_gap_s = 4};
  if ((choices & 8) != 0) options.start = 946684800;
  if ((choices & 16) != 0) options.until = 50;
  const ByteView bytes = std::as_bytes(std::span(data, size)).subspan(1);
  TL_ASSERT(convert(options, bytes, size) == convert(options, bytes, 1 + (choices >> 5) * 5));
  return 0;
}
