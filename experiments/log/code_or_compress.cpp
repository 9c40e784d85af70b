// What it costs a head to mirror, code or compress antenna noise, and what each saves. For
// journal/recovery/quorum-log.md.
//
//   g++ -std=c++20 -O2 -Isrc -Iinclude -DMSGPACK_NO_BOOST experiments/log/code_or_compress.cpp
//       src/log/{erasure_coder,record}.cpp src/core/{checksum,error}.cpp -lisal -lzstd -lcrypto -lfmt
#include <fmt/format.h>
#include <zstd.h>

#include <ctime>
#include <random>

#include "log/erasure_coder.hpp"

namespace tidelock {
namespace {

constexpr std::uint32_t kFrameBytes = 4096;
constexpr std::size_t kBatchBytes = 512 * kKiB;
constexpr std::size_t kBatches = 128;  // Too many for the caches.

std::vector<std::byte> noise(double rms) {
  std::mt19937_64 random(std::random_device{}());
  std::normal_distribution<float> sample(0, rms);
  std::vector<std::byte> bytes(kBatches * kBatchBytes);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(std::lround(std::clamp(sample(random), -127.F, 127.F)));
  return bytes;
}

// `work` is given each batch and its number, and returns how many bytes come of it.
void measure(const char* what, ByteView input, const std::function<std::size_t(ByteView, std::size_t)>& work) {
  const std::clock_t began = std::clock();
  std::size_t made = 0;
  for (std::size_t i = 0; i < kBatches; ++i) made += work(input.subspan(i * kBatchBytes, kBatchBytes), i);
  const double seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
  fmt::print("  {:32} {:5.2f} times the size, {:6.0f} MB/s a core\n", what, 1.0 * made / input.size(),
             input.size() / seconds / 1e6);
}

void try_codes(ByteView input) {
  for (const Code code : {Code{1, 2, 2}, Code{1, 2, 3}, Code{2, 4, 5}, Code{7, 9, 10}}) {
    const ErasureCoder coder(1, 0, 0, kFrameBytes, code);
    const auto encode = [&](ByteView batch) {
      return coder.encode({0, coder.format(kWhole), coder.format(kWhole).make(0, batch, 0)});
    };
    measure(fmt::format("write {} of {}", code.k, code.n).c_str(), input,
            [&](ByteView batch, std::size_t) { return code.n * encode(batch)[0].records.size(); });
    if (code.is_mirror()) continue;
    std::vector<std::map<Shard, Frames>> last_k(kBatches);
    for (std::size_t i = 0; i < kBatches; ++i) {
      const std::vector<Frames> shards = encode(input.subspan(i * kBatchBytes, kBatchBytes));
      for (Shard shard = code.n; last_k[i].size() < code.k; --shard) last_k[i].emplace(shard, shards[shard - 1]);
    }
    measure("  read without the first three", input,
            [&](ByteView, std::size_t i) { return coder.decode(last_k[i]).records.size(); });
  }
}

void try_zstd(ByteView input) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  std::vector<std::byte> out(ZSTD_compressBound(kBatchBytes));
  for (const std::size_t unit : {kBatchBytes, std::size_t{kFrameBytes}}) {
    measure(fmt::format("zstd -1, {} bytes at a time", unit).c_str(), input, [&](ByteView batch, std::size_t) {
      std::size_t made = 0;
      for (std::size_t at = 0; at < batch.size(); at += unit)
        made += ZSTD_compressCCtx(context.get(), out.data(), out.size(), &batch[at], unit, 1);
      return made;
    });
  }
}

}  // namespace
}  // namespace tidelock

int main() {
  tidelock::try_codes(tidelock::noise(16));
  for (const double rms : {8, 16, 32}) {
    fmt::print("rms {}\n", rms);
    tidelock::try_zstd(tidelock::noise(rms));
  }
}
