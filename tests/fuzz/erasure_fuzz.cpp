// Under any code that a plan can have, frames of any size come back from any k shards, as far as all of those are
// sound, however they have been cut short or damaged on their way.
#include "draw.hpp"
#include "log/erasure_coder.hpp"

using namespace tidelock;
using namespace tidelock::fuzz;

namespace {

// One byte at most, since a fuzzer that may write a whole word soon forges the checksum.
Buffer damage(const Buffer& records, Draw& draw) {
  std::string text(records.text().substr(0, records.size() - draw.below(records.size() + 1)));
  if (!text.empty()) text[draw.below(text.size())] ^= draw.ConsumeIntegral<char>();
  return Buffer(std::move(text));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Draw draw(data, size);
  const auto byte = [&] { return static_cast<std::uint8_t>(draw.below(Code::kWidest + 2)); };
  const Code code{byte(), byte(), byte()};
  try {
    code.check();
  } catch (const Malformed&) {
    return 0;
  }
  const auto frame_bytes = static_cast<std::uint32_t>(4 + 4 * draw.below(200));
  const ErasureCoder coder(1, 0, draw.number(), frame_bytes, code);
  const Round first = draw.number() % kForever;
  std::string frames = draw.ConsumeRandomLengthString();
  frames.resize(draw.below(6) * frame_bytes, 'x');
  const auto [whole, narrowed] = coder.make(first, {Buffer(frames)}, first);
  std::vector<Frames> shards = coder.encode(whole);
  TL_ASSERT(shards.size() == code.n);
  if (code.is_mirror()) return 0;

  std::map<Shard, Frames> given;
  Round end = whole.end();
  while (given.size() < code.k) {
    std::size_t member = draw.below(code.n);
    while (given.contains(code.shard_of(member))) member = (member + 1) % code.n;
    Frames& shard = shards[member];
    const Slot slot = shard.format.least_slot(shard.records);
    TL_ASSERT(shard.format.widen(shard.format.narrow(shard.records, slot), slot) == shard.records);
    TL_ASSERT(narrowed[member].format.convert(narrowed[member].records, shard.format) == shard.records);
    if (draw.below(4) == 3) shard.records = shard.format.sound_prefix(first, damage(shard.records, draw));
    end = std::min(end, shard.end());
    given.emplace(code.shard_of(member), shard);
  }
  const Frames decoded = coder.decode(given);
  TL_ASSERT(decoded.end() == end && decoded.format.sound_prefix(first, decoded.records) == decoded.records);
  for (Round round = first; round < end; ++round) {
    TL_ASSERT(std::ranges::equal(decoded.at(round), whole.at(round)));
    TL_ASSERT(decoded.commit_mark(round) == whole.commit_mark(round));
  }
  if (frame_bytes < 512) TL_ASSERT(decoded.records == whole.format.slice(whole.records, 0, end - first));
  return 0;
}
