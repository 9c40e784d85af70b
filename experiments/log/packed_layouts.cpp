// Times each form of the sample coder, and compares two layouts of a packed log on noise with pulsed interference. See
// journal/frames/packing-samples.md. From the repository's root:
//
//   g++ -std=c++20 -O2 -Isrc -Itests experiments/log/packed_layouts.cpp src/core/{sample_*,error}.cpp -lfmt -lisal
//
// Slots, which the log has: each frame is a stripe, and a file's records are as large as its loudest frame needs. Only
// its sizes are worked out here, by FileMap's rule. Batches, which lost: a batch of frames is one stripe of any size,
// and an index finds it. That one is built, and read back without three of its shards.
#include <fmt/format.h>
#include <isa-l/crc.h>
#include <isa-l/erasure_code.h>

#include <array>
#include <cstring>
#include <ctime>
#include <map>

#include "core/sample_coder.hpp"
#include "support/samples.hpp"

using namespace tidelock;

constexpr std::size_t kFrame = 4096, kK = 7, kN = 10, kBatch = 320, kFile = 16'086, kFullSlot = 588;
using Bytes = std::vector<unsigned char>;

ByteView view(std::string_view text) { return std::as_bytes(std::span(text)); }

struct BatchLog {
  struct Header {
    std::uint32_t frames, bytes, sum;
  };
  Bytes matrix = Bytes(kN * kK);
  std::array<Bytes, kN> files;
  std::map<std::size_t, std::size_t>
      index;  // From a batch's first round to its offset. A start would read every header.

  BatchLog() { gf_gen_cauchy1_matrix(matrix.data(), kN, kK); }

  static void multiply(unsigned char* rows, int count, std::size_t bytes, unsigned char** from, unsigned char** to) {
    Bytes tables(32 * kK * count);
    ec_init_tables(kK, count, rows, tables.data());
    ec_encode_data(static_cast<int>(bytes), kK, count, tables.data(), from, to);
  }

  void append(std::size_t first, std::string_view frames) {
    Bytes stripe(2 * SampleCoder::room_to_pack(frames.size()));
    const std::size_t bytes =
        SampleCoder::best().pack(view(frames), std::as_writable_bytes(std::span(stripe))) / kK + 1;
    std::array<unsigned char*, kN> rows;
    for (std::size_t i = 0; i < kN; ++i) rows[i] = &stripe[i * bytes];
    multiply(&matrix[kK * kK], kN - kK, bytes, &rows[0], &rows[kK]);
    index[first] = files[0].size();
    for (std::size_t i = 0; i < kN; ++i) {
      const Header header{std::uint32_t(frames.size() / kFrame), std::uint32_t(bytes),
                          crc32_iscsi(rows[i], int(bytes), 0)};
      files[i].insert(files[i].end(), (const unsigned char*)&header, (const unsigned char*)(&header + 1));
      files[i].insert(files[i].end(), rows[i], rows[i] + bytes);
    }
  }

  // From the last k shards. One round takes its whole batch.
  std::string read(std::size_t round) {
    const auto [first, offset] = *std::prev(index.upper_bound(round));
    Header header;
    std::array<unsigned char*, kK> from, to;
    for (std::size_t i = 0; i < kK; ++i) {
      std::memcpy(&header, &files[kN - kK + i][offset], sizeof header);
      from[i] = &files[kN - kK + i][offset + sizeof header];
      TL_ASSERT(crc32_iscsi(from[i], int(header.bytes), 0) == header.sum);
    }
    Bytes given(matrix.end() - kK * kK, matrix.end()), inverse(kK * kK), stripe(kK * header.bytes);
    gf_invert_matrix(given.data(), inverse.data(), kK);
    for (std::size_t i = 0; i < kK; ++i) to[i] = &stripe[i * header.bytes];
    multiply(inverse.data(), kK, header.bytes, from.data(), to.data());
    std::string frames(header.frames * kFrame, '\0');
    TL_ASSERT(SampleCoder::best().unpack(std::as_bytes(std::span(stripe)), std::as_writable_bytes(std::span(frames))));
    return frames.substr((round - first) * kFrame, kFrame);
  }
};

void compare(const char* name, std::size_t period, std::size_t length, int rms) {
  const std::string quiet = noise_samples(1021 * kFrame, 16), loud = noise_samples(1021 * kFrame, rms, 2);
  std::vector<std::byte> room(SampleCoder::room_to_pack(kFrame));
  BatchLog batches;
  const std::size_t rounds = 625 * kBatch;
  std::size_t slot = 0, peak = 0, in_file = kFile, files = 0, slot_bytes = 0;
  for (std::size_t first = 0; first < rounds; first += kBatch) {
    std::string frames;
    for (std::size_t round = first; round < first + kBatch; ++round, ++in_file) {
      const auto frame =
          std::string_view((round + 5000) % period < length ? loud : quiet).substr(round % 1021 * kFrame, kFrame);
      frames += frame;
      const std::size_t need =
          std::min(kFullSlot, ((SampleCoder::best().pack(view(frame), room) + 8 + kK - 1) / kK + 4) / 4 * 4);
      if (in_file == kFile || need > slot) {
        slot = std::min(kFullSlot, in_file == kFile ? std::max(peak, need) : need + need / 32 * 4);
        ++files, in_file = peak = 0;
      }
      peak = std::max(peak, need);
      slot_bytes += slot + 8;
    }
    batches.append(first, frames);
    TL_ASSERT(batches.read(first + 7) == frames.substr(7 * kFrame, kFrame));
  }
  const double each = double(kN) / double(rounds * kFrame);
  fmt::print("{:44} slots {:.3f} in {} files, batches {:.3f}\n", name, each * double(slot_bytes), files,
             each * double(batches.files[0].size()));
}

void time_forms(const char* name, const std::string& samples) {
  std::vector<std::byte> room(SampleCoder::room_to_pack(samples.size())), back(samples.size());
  for (const SampleCoder& coder : SampleCoder::usable()) {
    std::size_t bytes = 0;
    const auto per_gb = [&](auto work) {
      const std::clock_t began = std::clock();
      for (int i = 0; i < 400; ++i) work();
      return double(std::clock() - began) / CLOCKS_PER_SEC / 400 / double(samples.size()) * 1e9;
    };
    const double packing = per_gb([&] { bytes = coder.pack(view(samples), room); });
    const double unpacking = per_gb([&] { coder.unpack(room, back); });
    fmt::print("{:8}{:9} {:.3f} of its size; core-seconds a GB: {:.2f} and {:.2f}\n", name, coder.name(),
               double(bytes) / double(samples.size()), packing, unpacking);
  }
}

int main() {
  time_forms("rms 16", noise_samples(64 * kFrame, 16));
  time_forms("2 bits", widened_samples(64 * kFrame, 2));
  time_forms("4 bits", widened_samples(64 * kFrame, 4));
  time_forms("random", widened_samples(64 * kFrame, 8));
  compare("no pulses", 1, 0, 16);
  compare("5 ms at rms 24, every 4 s", 80'000, 100, 24);
  compare("5 ms at rms 64, every 4 s", 80'000, 100, 64);
  compare("a frame at rms 24, every 3 ms", 60, 1, 24);
  compare("a frame at rms 64, every 3 ms", 60, 1, 64);
}
