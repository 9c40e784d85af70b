// Every form of the sample coder makes the same of any bytes, whether it packs or unpacks them, and stays within its
// buffers. What is packed comes back.
#include "core/sample_coder.hpp"

using namespace tidelock;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size < 2) return 0;
  const std::size_t count = data[0] % 80 * 64 + (data[1] < 64 ? data[1] : 0);
  const ByteView given = std::as_bytes(std::span(data + 2, size - 2));
  std::vector<std::byte> samples(count);
  if (!SampleCoder::best().unpack(given, samples)) samples.assign(given.begin(), given.end());
  std::vector<std::byte> packed(SampleCoder::room_to_pack(samples.size()));
  packed.resize(SampleCoder::best().pack(samples, packed));

  std::vector<std::byte> expected(count);
  const auto expected_bytes = SampleCoder::best().unpack(given, expected);
  for (const SampleCoder& coder : SampleCoder::usable()) {
    std::vector<std::byte> got(count);
    TL_ASSERT(coder.unpack(given, got) == expected_bytes && (!expected_bytes || got == expected));
    std::vector<std::byte> room(SampleCoder::room_to_pack(samples.size()));
    room.resize(coder.pack(samples, room));
    TL_ASSERT(room == packed);
    std::vector<std::byte> back(samples.size());
    TL_ASSERT(coder.unpack(std::vector(packed), back) == packed.size() && back == samples);
  }
  return 0;
}
